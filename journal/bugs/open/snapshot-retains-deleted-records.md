# A deleted database keeps its disk space during the snapshot of another shard

Found by a model-run audit of the tests. This is what remains of a [partly fixed bug](../fixed/snapshot-retains-deleted-database.md).

- **Cause.** A view of the store retains the history's segments of the whole node. Only a source whose disk is full ends its transfer to release them.
- **Possible fix.** Let the view of a shard retain only the segments that hold its records.
- **Test.** `deleted_database_leaves_the_disk_during_the_snapshot_of_another_shard` is expected to fail.
