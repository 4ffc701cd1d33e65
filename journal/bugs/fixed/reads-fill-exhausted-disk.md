# Strong reads of expiring keys wrote to a disk that refuses all bundles

- **Found by** model-run tests of the [fix that pauses expiry](expiry-fills-low-disk.md). Reads wrote 25 KB/s to a disk with 14 MiB free.
- **Cause.** A strong read reports a key as expired only once a commit time has passed its deadline, so that no correction of the clocks can revive it. That takes a log entry.
- **Fix.** In that state such bundles wait for the disk throttle, and all waiting reads of a database share one. A shard writes 8 per second with 16 MiB free.
  Once a replica has under 12 MiB, of which the log's next segment needs 8, such a read gets `disk_full`.
- **Rejected.** An answer without a committed time could be wrong. A refusal on every exhausted disk would also end these reads with a GiB free.
- **Cost.** These reads wait for their database's turn, and can time out if many databases have them. Below the floor, a strong read fails until space
  returns if its keys or ranges include a key that has expired since the database's last commit. That is part of [another bug](foreign-file-refuses-removals.md).
- **Tests.** Since the disk budget replaced the throttle: `strong_read_writes_only_while_the_free_space_permits_a_deletion`, `strong_read_writes_nothing_to_a_disk_without_space_for_requests`.
