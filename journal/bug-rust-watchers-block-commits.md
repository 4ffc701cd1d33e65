# Idle `watch_changes` streams make all other calls of a Rust client stall or time out

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/rust-watchers-block-commits.mjs` shows it.
- **Class:** crash or hang (on an idle, healthy cluster).
- **Trigger:** no fault. One client has more than about 16,000 `watch_changes` streams per gateway URL, such as one per player or per database
  (`memory_mib = 4096`). It commits to another database.
- **Expected:** commits take about 2 ms, as with 15,000 streams.
- **Actual:** with 17,000 streams and one URL, the median is 12.6 s and the maximum 17.3 s. With `WATCH_COUNT=40000`, 27 of 40 commits failed after 30 s (one run).
- **Cause:** each stream holds its own long poll of 20 s, which `Exchange::handle_batch` charges with `TASK_OVERHEAD_BYTES` (4,096).
  At 64 MiB, `ReplyQueue::has_capacity` (`crates/kuroshio-gateway/src/service/reply_queue.rs`) stops reading the client's only stream, although
  the polls wait by design. Every later call queues behind further polls. It is the cause of `rust-outage-blocks-other-databases.md`.
- **Repeats:** 4 of 4 runs. `--control` (15,000 streams): 4 of 4 pass.
- **Suggested fix:** do not count waiting polls toward the limit that stops reading; refuse surplus polls instead. Or send polls on their own stream.
