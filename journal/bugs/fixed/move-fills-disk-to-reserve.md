# The automatic move of a busy database took its nodes to the disk reserve

- **Found by:** a model-run test of full disks, on real processes.
- **Symptom:** A database that wrote at three quarters of the move's rate took three disks from 415 MiB above their reserve to the reserve in 30 s. An unrelated database got `disk_full`.
- **Cause:** Until a move ends, each written byte is also in the move log and in the target's feed. Only the size of the log and a stall aborted it.
- **Fix:** A shard reports in each step whether a replica is within 128 MiB of its reserve. An unsealed move is aborted once it has added 16 MiB to such a shard, so a small database can still move there, and a full source can still be left.
- **Costs:** The copy still follows the growing end of the feed, so such a move is aborted instead of finishing, and the controller may try it again. The margin was tested at 3 and 24 MiB/s, and not on a fleet.
- **Test:** `large_move_is_aborted_before_either_shard_reaches_its_disk_reserve`.
