# One pop over a long run of deleted keys deposes the shard's leader

Found by model-run tests of the pipeline. One pop over 8 million tombstones caused one or two elections.

**Cause.** The leader took any job of 1 s for a stall, and its successor repeated the scan.

**Fix.** In its first 30 s, a scan's delay counts from its last progress. A run of tombstones is still passed in one job: a RocksDB iterator that
stops at its skip limit has no valid key from which to continue. So the node reports the CPU time of the scan's thread (`scan_monitor.rs`).

**Failed attempt.** Exempting the first 30 s of every scan kept a leader whose scans or lookups of request ids hung for 31 s.

**Tests.** `slow_scan_is_no_stall_but_an_endless_one_is`, `scan_without_progress_is_a_stall_after_one_second_even_after_a_slow_one` and
`running_and_queued_scans_progress_until_the_running_one_blocks`.
