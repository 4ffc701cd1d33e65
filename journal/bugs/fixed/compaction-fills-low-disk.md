# RocksDB's own compaction stopped nodes whose reserve a foreign file had used

- **Found** during the fix of [expiries on a full disk](expiry-fills-low-disk.md). With 200 MB of rows and 25 or 70 MiB free, two
  of three nodes exited.
- **Cause.** Automatic compactions relied on the reserve, and RocksDB reads the free space only after a failed write.
- **Fix.** Each measurement of the disk, and the start, disables them for the tables whose largest compaction does not fit. RocksDB's
  `max_allowed_space` was not used, because it also refuses the range compactions that free a deleted database, whose input is large
  and whose output is small.
- **Cost.** Meanwhile overwritten rows keep their space. A compaction that has begun is not stopped.
- **Test.** `automatic_compactions_wait_for_free_space`.
