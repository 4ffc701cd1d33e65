# A deleted database keeps its disk space during the snapshot of another shard

Found by a model-run audit of the tests. This is what remains of a [partly fixed bug](../fixed/snapshot-retains-deleted-database.md).

- **Cause.** A view of the store retains the history's segments of the whole node. Only a source whose disk is full ends its transfer to release them.
- **Why it stays.** The shards of a node share their segments, so a view that retained only those with its own records would still retain nearly all. The rows are retained in any case, because a RocksDB
  snapshot covers the whole store. A fix needs a transfer that reads without one long view. This follows from reading; nothing was built.
- **Test.** `deleted_database_leaves_the_disk_during_the_snapshot_of_another_shard` is expected to fail.
