# A move that could not fit made the target's tenants refuse writes for a minute

- **Found by:** a model-run test of the operator's tools, on real processes.
- **Symptom:** `db move` of an idle database filled the target's nodes to their reserve, and stayed there until the stall timeout.
- **Cause:** Chunks had the priority of the tenants' commits, and `disk_full` counted as any stall.
- **Fix:** The move is [aborted above the reserve](move-fills-disk-to-reserve.md).
- **Test:** `large_move_is_aborted_before_either_shard_reaches_its_disk_reserve`.
