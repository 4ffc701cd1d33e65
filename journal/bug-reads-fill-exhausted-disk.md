# Strong reads of expiring keys write to a disk that refuses all bundles

**Open.** The rate is limited, but the total is not.

- **Found by** model-run tests of the [fix that pauses expiry](bug-expiry-fills-low-disk.md). Reads wrote 25 KB/s to a disk with 14 MiB free.
- **Cause.** A strong read reports a key as expired only once a commit time has passed its deadline, so that no correction of the clocks can revive it. That takes a log entry.
- **Partial fix.** In that state such bundles wait for the disk throttle, and all waiting reads of a database share one. A shard writes 8 per second with 16 MiB free, and fewer with less.
- **Remaining.** By extrapolation they can still fill the disk within hours. Ending them would either refuse these reads or answer them without a committed time.
- **Cost.** These reads wait for their database's turn, and can time out if many databases have them.
- **Tests.** `strong_reads_of_expiring_keys_share_few_bundles_on_an_exhausted_disk`; `strong_read_writes_nothing_to_an_exhausted_disk` is expected to fail.
