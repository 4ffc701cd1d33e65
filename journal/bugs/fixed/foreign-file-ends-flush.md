# A foreign file ended a node during a flush or a compaction

- **Found by** a model-run review of the [disk budget](../../decisions/disk-budget.md#limits).
- **Symptom.** Another program took the space of a write that had begun. The node aborted with `No space left on device`.
- **Cause.** The budget binds only the node's own writers, and every failed write was fatal.
- **Fix.** A write, a creation or a rename that gets `ENOSPC` is repeated every 100 ms, in the log, the history, and RocksDB's flushes and manifest. The node meanwhile acts as on a stalled disk.
  A compaction fails with an error that leaves RocksDB writable, and truncates its output. Its ranges stay pending. A start still reports a full disk.
- **Rejected.** A larger preallocated file, because a program that keeps writing takes what it releases. A compaction that waits, because its partial output would keep the last space from deletions.
- **Limits.** A failed fsync stays fatal, also with `ENOSPC`, because the kernel may have dropped the pages. The watchdog still ends a node whose job has waited for 10 minutes; that frees the partial files.
- **Tests.** `node_whose_disk_fills_during_a_flush_waits_and_loses_nothing` on a real process, and `crates/kuroshio-rocksdb/tests/full_disk.rs`.
