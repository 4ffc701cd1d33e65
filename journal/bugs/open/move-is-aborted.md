# A move is aborted near a disk's reserve, and never finishes beside faster writes

These are the costs of [an earlier fix](../fixed/move-fills-disk-to-reserve.md), and a [limit of the design](../../decisions/moves.md). The database keeps serving on its source.

- **Near the reserve.** A shard reports only whether a replica is within 128 MiB of its reserve. So a move that adds over 64 KiB to such a target is aborted, even if it would fit. A fix needs the remaining space in each step.
- **Fast writes.** One move carries about 22 MB/s between distant regions, and nothing slows the database's writes. Its log grows until `max_log_bytes`. A fix must throttle the source, which refuses writes that succeed today.
- **Tests.** `move_that_fits_above_the_disk_reserve_of_its_target_finishes` and `move_finishes_although_writes_exceed_the_rate_of_its_transfer` are expected to fail. No fix has been tried.
