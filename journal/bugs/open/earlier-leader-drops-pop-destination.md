# An erasure by `3fea47d4` drops a pop's destination, so a later erasure leaves the entry

Found by a model-run test. `tests/known-issues/earlier-leader-drops-pop-destination.py` shows it.

**Severity.** Low. It needs a leader of `3fea47d4` after one of this release: a rolling upgrade or a downgrade.

**Promise.** A34, and api.md: an entry is erased by its key under `into`. formats.md says that `3fea47d4` "reads and ignores" the destinations.

**Trigger.** The new program records a bundle with a `pop` with `into` and an `add`. `3fea47d4` erases the counter. The new program erases the range of `into`.

**Seen.** A retry still returns the entry's value. With `--control` (the downgrade erases nothing), it is erased.

**Cause.** `erase_values` of `3fea47d4` (`crates/kuroshio-pipeline/src/format/erasure.rs`) rewrites the record with only the keys of its remaining counters and scores.

**Why it is open.** The old program cannot change, and its record of a pop with `into` equals that of a pop without one, except for the bundle's hash. No exact fix was found by reading; none was built.

| Considered | Reason against it |
|---|---|
| Storing the destination elsewhere in the record | The rewrite keeps only the outcome and the keys of the remaining counters and scores, which may be none |
| Erasing every entry of such a record, as for [counters without a key](../fixed/kn26-erased-values-stay-readable.md) | The record is the only copy of an entry for a consumer that retries its pop. An erasure of another range would lose it |
| Taking the destination from the feed | A string id outlives its event |
| Taking it from the bundle of a retry | A lookup has none, the stored record keeps the value, and the erasure's range is gone after its sweep |

An erasure of the pop's source range removes such entries.
