# A deleted database keeps its disk space while the node sends a snapshot

- Found by model-run tests.
- **Cause.** A view of the store retains RocksDB's rows and the history's segments of the whole node. The wait is bounded by the
  transfer, since a [paused one is abandoned](paused-snapshot-pins-deleted-data.md).
- **Fix.** The [disk budget](../../decisions/disk-budget.md) counts the pinned files. A source whose full disk has needed them for 10 s ends its part of the transfer, unless commits wait for it. A disk above its reserve still keeps them until the transfer ends.
- **Regression test.** `deleted_database_leaves_a_full_disk_that_is_the_source_of_a_snapshot`, on real processes.
