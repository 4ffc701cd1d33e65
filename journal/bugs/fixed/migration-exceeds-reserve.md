# The migration of the store filled a healthy disk

- **Found by** model-run tests of backup and upgrade. Afterwards neither release could start.
- **Cause.** RocksDB compacted the old history tables while the migration copied them, which needs two more copies and not one. The
  migration also never flushed, so each start began again.
- **Fix.** Those two tables open without automatic compactions, which start once no upgrade is pending. The migration flushes every 128
  MiB. Before it raises the format version, it requires the space of one copy.
- **Test.** `tables_are_not_compacted_before_their_migration_has_ended` in `crates/kuroshio-rocksdb/tests/upgrade.rs`.
