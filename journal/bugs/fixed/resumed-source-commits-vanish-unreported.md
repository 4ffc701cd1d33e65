# Commits to the resumed source of a finished move vanished without a report

- **Found by:** a model-run test of disasters, on real processes.
- **Symptom:** The source's region resumed alone from images from before the move, and acknowledged a commit. Once the other region returned, the commit was absent and `status` was healthy.
- **Cause:** A stray copy with a lower generation counted as obsolete, whatever it had committed.
- **Fix:** The copies are compared by their commits. One without a commit of its own yields and is freed; otherwise the database waits for `select-copy`. See [the comparison of copies](../../decisions/lineages.md).
- **Test:** `commit_to_the_resumed_source_of_a_finished_move_is_reported`, `resumed_source_without_a_commit_is_freed_although_it_has_expired_a_key`.
