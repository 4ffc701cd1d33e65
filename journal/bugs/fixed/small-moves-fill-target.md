# Moves of small databases filled their target

Found by a model-run test of moves to a nearly full region.

**Effect.** After 9 moves of 12 MB each, another database of the target got `disk_full`.

**Cause.** The first 16 MiB of each move were exempt from the margin of 128 MiB above the disk reserve, and these add up on a target.

**Fix.** A target exempts only 64 KiB, which admits tombstones and nearly empty databases.

**What remains.** About 2,000 such moves can still use up the margin, [as creations can](../open/database-creation-fills-disk.md).

**Test.** `target_near_its_disk_reserve_takes_only_a_nearly_empty_database`.
