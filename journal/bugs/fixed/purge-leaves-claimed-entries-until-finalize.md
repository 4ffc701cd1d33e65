# Until `cluster finalize`, a purge and an erasure leave the claimed entries of their range

**Found by** reading, as the remainder of [the fix](purge-leaves-claimed-entries.md).

- **Symptom.** After a bundle with a `purge_range` and an `erase` of one range, a later `claim` returns the entries that were claimed from it. They need a purge of their own.
- **Cause.** The rule needs cluster version 8, so that a bundle has the same effect on a leader of `3fea47d4`.
- **Test.** `purge_and_erasure_remove_claimed_entries_before_the_finalization` is expected to fail.

**Ended with protocol 7.** No node runs it or joins such a cluster any longer, so the expected failure was deleted.
