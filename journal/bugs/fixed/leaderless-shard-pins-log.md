# One uncommitted entry of a shard without a quorum made the node's log grow until healthy shards got `disk_full`

**Found by** model-run tests of storage.

**Symptom:** a region was cut off with one commit of a region-survivable database in flight. After 810 MiB of overwrites of a local database of 1 MiB,
the log had 805 MiB of a 900 MiB disk, and that database got `disk_full`.

**Cause:** a replica compacts only applied entries, and the log recycled only the segments before the oldest live entry of any shard.

**Fix:** the log [relocates](../../decisions/log-relocation.md) such entries. At the disk reserve it also removes its spare segments, which held up to 320 MiB.

**Tests:** `entries_that_are_never_compacted_do_not_retain_the_garbage_of_other_shards`, the simulator's check `log size` under `LastingPartition`, and
the two tests named `power_loss_at_every_step_of_a_relocation_*`.
`relocated_log_entries_survive_a_power_loss` runs real processes; it writes several GB, so it needs `--ignored`.
