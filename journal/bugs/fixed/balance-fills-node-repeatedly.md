# An optional balance move pushes a node below its reserve, so a healthy database refuses writes again and again

Found by model-run tests of the operator's tools. A shard of 172 MiB moved to a disk of 370 MiB and back 4 times in 90 s, with `disk_full` each time.

- **Cause.** The planner required space for the replica, but the reserve grows by up to as much again. Nothing delayed the next attempt.
- **Fix.** It counts that growth, also for repairs. It counts a transfer for 4 intervals after its end, because the receiver's report may be older.
  Balance skips a shard of unknown size, and a node that was recently full.
- **Cost.** A repair needs up to 4 GiB more spare space. A node that was full gets replicas for balance 10 minutes later, by default.
- **Tests.** `planner/tests/disk_space.rs`.
