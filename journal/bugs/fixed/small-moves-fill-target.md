# Moves of small databases filled their target

Found by a model-run test of moves to a nearly full region.

**Effect.** After 9 moves of 12 MB each, another database of the target got `disk_full`.

**Cause.** The first 16 MiB of each move were exempt from the margin of 128 MiB above the disk reserve, and these add up on a target.

**Fix.** A target exempts only 64 KiB, which admits tombstones and nearly empty databases.

About 2,000 such moves could still use up the margin. So within 32 MiB of the reserve, a target now refuses every unsealed chunk above 1 KiB.
Empty databases and tombstones, which a drain must move, still stop only at the reserve.

**Test.** `target_near_its_disk_reserve_takes_only_a_nearly_empty_database`.
