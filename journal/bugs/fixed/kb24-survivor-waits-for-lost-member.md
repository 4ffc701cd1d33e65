# A survivor with every commit waited forever, and the override had no effect

- **Found by** the simulator, whose faults were then narrowed, and model-run tests of known limits.
- **Symptom.** C lost its disk. The leader A lost its own after B had received C's removal. B waited for C's former replica, also after the override.
- **Cause.** B did not know the removal to be committed, so A and C might have committed without it.
- **Fix.** A leader sends its own membership only once it is durable. So the other of two voters knows it to be committed as soon as it has synced it
  in that term. A watermark at or after the entry proves the same. The simulator again damages a voter directly after such a removal.
- **Where no proof is left**, `--accept-data-loss` continues from the newest log of any minority. That also covers the shards on which B had not
  received the removal, which used to be lost for good.
- **What has no unaided fix.** B has the entry but no proof if it lost power before its next fsync, or wrote the entry itself. It then cannot
  exclude that A never synced it and committed with C.
- **A mistake on the way.** A stopping follower took its early knowledge as permission to stop, before its leader knew of the commit.
- **Tests.** `survivor_does_not_wait_for_a_lost_member_whose_removal_it_has_synced`,
  `survivor_that_crashed_before_it_knew_a_removal_to_be_committed_needs_a_watermark_or_the_operator`,
  `minority_continues_from_its_newest_log_only_if_the_operator_accepts_data_loss`.
