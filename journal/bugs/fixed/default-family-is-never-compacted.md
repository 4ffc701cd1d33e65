# RocksDB's default column family accumulated files

- **Found by** model-run tests of [the pause of compactions](compaction-fills-low-disk.md), which caused it. Deletions left 59
  files in 60 s.
- **Cause.** The start disabled the compactions of every family, and only those of the tables were enabled again.
- **Fix.** That family keeps them.
- **Test.** `every_column_family_has_automatic_compactions`.
