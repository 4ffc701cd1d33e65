# A node under load aborted when its disk crossed the reserve

**Found by** model-run tests of storage, after [log relocation](../../decisions/log-relocation.md) was added.

**Symptom:** the log writer panicked with `first_needed_segment is 1, expected 10..=10`, at times on two of three nodes. No data was lost.

**Cause:** while a relocation read its segment, the shards compacted all of it and a sync released it. The relocation copied nothing, but still
marked the segment as needed, after which it was recycled.

**Fix:** a relocation without a live entry has no effect. With a live entry, no sync can have released the segment.

**Test:** `relocation_keeps_the_entries_under_concurrent_appends_and_syncs` interleaves appends, reads, overlapped syncs and the steps of maintenance
at random, and ends with a power loss. The earlier tests ran those steps back to back.
