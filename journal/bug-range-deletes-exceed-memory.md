# A few concurrent `delete_range` bundles over long keys take nodes beyond `memory_mib`

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/range-deletes-exceed-memory.py` shows it.

**Class:** other promise (a crash where the kernel enforces a limit).

**Trigger:** six databases each hold 10,000 keys of 2 KB with a TTL (20 MB each). Each gets one `delete_range` over them at the same time. All documented limits are kept, and there is no fault.

**Expected:** at most 512 MiB on each of the three nodes.

**Actual:** the peaks rise from about 180 MiB to 514 to 766 MiB. Three databases suffice (530 to 787 MiB). A single such bundle peaked at 422 and 445 MiB, and its shard's leader stepped down in both runs, on a busy machine.

**Cause:** a range operation is bounded by its number of keys, not by bytes. `Database::is_fetch_memory_full` and `start_fetches` in crates/kuroshio-pipeline/src/database/fetches.rs let the first bundle of each database fetch any amount, in small rounds. `resolve_first_batch` tests `max_entry_bytes` only between bundles, so one entry has 40 MB: the keys in the feed record, and again as deletions of deadlines. Each replica copies it several times, while `Replica::set_memory_shares` takes `MIN_ENTRY_LIMIT_BYTES` (2 MiB) for "one entry of the largest size".

**Repeats:** 5 of 5 runs (2 with six databases, 3 with three). Control (the same keys in bundles of 500): at most 277 MiB, exit 0.

**Same mistake elsewhere:** a move of such a database sends the 20 MB feed record as one chunk. That exceeds the router's whole share, and the node logged `catalog replication is interrupted` meanwhile.

**Suggested fix:** bound the bytes of the keys that one bundle visits or removes, with `result_too_large`, as for pops.

**From a second reproduction, partly by reading:** `RESERVED_FEED_PAGE_BYTES` assumes that one event has at most 1 MiB.
