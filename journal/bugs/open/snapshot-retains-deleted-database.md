# A deleted database keeps its disk space while the node sends a snapshot

- **Open.** Found by model-run tests. `deleted_database_leaves_the_disk_during_the_snapshot_of_another_shard` shows it.
- **Cause.** A view of the store retains RocksDB's rows and the history's segments of the whole node. The wait is bounded by the
  transfer, since a [paused one is abandoned](../fixed/paused-snapshot-pins-deleted-data.md).
- **Not tried.** Ending the transfer at each deletion, because frequent deletions would then prevent a repair.
