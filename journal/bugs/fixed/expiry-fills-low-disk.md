# Keys that expired at the disk reserve stopped all replicas

- **Found by** model-run tests of operations. 215 MiB of free space were gone in 4 s, and no node could start again.
- **Cause.** Only requests were tested against the disks' state. Each removal of an expired key writes a log entry, a feed event and two tombstones.
- **Fix.** At the reserve, a maintenance run removes 250 keys. Once half of the fixed reserve is used it removes none, and only trims. A strong read
  that meets an overdue key then advances the commit time with an empty system bundle.
- **Failed attempt.** Pausing only together with pops. Beside a foreign file they go on with a few MiB free, and a compaction of the tombstones filled the disk.
- **Cost.** Meanwhile expired keys keep their space [until a `delete_range`](expired-keys-cannot-be-deleted.md), and their feed events are late. The empty bundles [take a little space, down to a floor](reads-fill-exhausted-disk.md).
- **Tests.** `tests/full_disk.rs` of `kuroshio-pipeline`.
- **Unexplained.** With a foreign file that left 40 MiB, 1 of 23 later runs failed, and its output was not kept. The file may have arrived during a [flush](flush-fills-low-disk.md) or a compaction.
