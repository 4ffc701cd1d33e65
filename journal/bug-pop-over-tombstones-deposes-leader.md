# One pop over a long run of deleted keys deposes the shard's leader

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/pop-over-tombstones-deposes-leader.py` shows it.

- **Class:** other promise.
- **Trigger:** write 8,000,000 small keys under a prefix, delete them by name, and send one `pop` with `count` 1. There is no fault.
- **Expected:** `too_few_entries`, in the same Raft term.
- **Actual:** the term rises by 1 or 2, and each deposed leader logs "the leader has stalled" with `job_delay_us` of 1 s and `storage_delay_us` 0.
  The pop returns correctly after 1.4 to 2.1 s. After 4,000,000 expired and removed keys it took 0.86 s, just below the timeout.
  The machine was shared, so the threshold in keys is approximate.
- **Cause:** `LiveScanner::pass_run` in `crates/kuroshio-storage/src/live_scan.rs` passes a run of tombstones in one step (the skip limit is `None`).
  `check_health` in `crates/kuroshio-replica/src/leader/transfer.rs` takes a job of 1 s for a stall. Gaps are per node, so the next leader
  repeats the scan for the re-sent bundle.
- **Repeats:** 3 of 3 (2, 2 and 1 elections). `--control` (the same writes, and a pop under another prefix): 0 elections. A run takes 70 to 90 s.
- **Elsewhere:** any read job above 1 s; see `slow-reads-starve-other-databases.md`. By reading, `scan_deadlines` in
  `crates/kuroshio-pipeline/src/maintenance.rs` also passes tombstones without a bound.
- **Fix:** slice runs of tombstones like runs of expired rows, or count a job as stalled only while it makes no progress.
