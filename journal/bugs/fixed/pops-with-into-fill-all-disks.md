# Concurrent pops with `into` at the disk reserve stopped all replicas

- **Found by** model-run tests of the [fix that accepts them](pop-into-refused-on-full-disk.md). 200 pops of 1 MB wrote 271 MiB in 0.6 s.
- **Cause.** The disk state is tested at the stamp, and all 200 had a stamp before the first was evaluated. Failed checks and range deletions
  expand in the same way, also just above the reserve. Below the reserve, the free space was measured only every 500 ms.
- **Fix.** `DiskThrottle` limits a shard's unevaluated upper bounds, and the rate of its actual expansions, to fractions of the free space. That is measured every 50 ms.
- **Cost.** Near the reserve such bundles wait, also for those of other databases, and the later inputs of their database wait behind them. With 64 MiB free, a shard pops 2 MiB/s.
- **Limit.** A follower counts only once it is below its reserve.
- **Test.** `bundles_that_expand_are_throttled_near_the_disk_reserve_so_that_later_ones_can_be_refused`.
