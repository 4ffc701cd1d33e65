# A requested move chose a shard at its disk reserve

- **Found by** model-run tests of the core, by reading. The move was aborted after 60 s, although another shard of the region had space.
- **Cause.** The choice required only a quorum.
- **Fix.** The status of a move says whether a replica is at its reserve, and up to 8 shards are tried.
- **Cost.** One more round trip to the target region before a move begins. The size of the database is not compared with the free space, so a move that does not fit is still aborted.
- **Test.** `move_to_a_region_avoids_its_shard_without_disk_space`.
