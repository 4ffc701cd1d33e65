# Before the finalization, the retirement of a move's source loses the database

- **Found by:** reading the code, as the remainder of [the fix at version 8](retired-source-loses-complete-target.md).
- **Symptom:** At cluster version 7, the source's region is destroyed after the target has caught up, and before its activation. `retire-region` discards the copy, and lists the database as lost.
  If the target's region is retired instead, a leader that runs `3fea47d4` [frees the sealed source](retired-target-loses-source-before-finalization.md).
- **Cause:** The target lacks the source's descriptor, without which it cannot serve the records or know that they are one state.
- **Not fixed:** Keeping the import until the finalization does not help, because the descriptor is gone with the source. The target must store it during the import, which is a new format before the finalization.
  `3fea47d4` ignores the descriptor of a chunk that is not the last, and bytes after a stored descriptor, so that format would be readable. But its catalog discards the import in any case, and the step that
  activates one needs version 8. The behavior of a released leader cannot change.
- **Test:** `complete_target_outlasts_its_source_before_the_finalization`, an expected failure.

**Ended with protocol 7.** No node runs it or joins such a cluster any longer, so the expected failure was deleted.
