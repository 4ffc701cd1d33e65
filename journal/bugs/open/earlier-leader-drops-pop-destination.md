# An erasure by `3fea47d4` drops a pop's destination, so a later erasure leaves the entry

Found by a model-run test. `tests/known-issues/earlier-leader-drops-pop-destination.py` shows it. No fix has been tried.

**Severity.** Low. It needs a leader of `3fea47d4` after one of this release: a rolling upgrade or a downgrade.

**Promise.** A34, and api.md: an entry is erased by its key under `into`. formats.md says that `3fea47d4` "reads and ignores" the destinations.

**Trigger.** The new program records a bundle with a `pop` with `into` and an `add`. `3fea47d4` erases the counter. The new program erases the range of `into`.

**Seen.** A retry still returns the entry's value. With `--control` (the downgrade erases nothing), it is erased.

**Cause.** `erase_values` of `3fea47d4` (`crates/kuroshio-pipeline/src/format/erasure.rs`) rewrites the record with only the keys of its remaining counters and scores.

**Fix.** The old program cannot change. The exception in api.md should cover every record written before `cluster finalize`, and formats.md should say that a rewrite drops the destinations.
