# After a disk replacement, a region-survivable shard's commits took a third round trip

Found by a model-run test.

- **Symptom:** A remote commit took 459 ms instead of 305 ms, until the leader's next restart.
- **Cause:** A message opened the replica before its node had a copy of the catalog, so its timing had a round trip of 0, and was never updated. As the leader it took every heartbeat reply for delayed. A catalog that spread to new regions, and a repair into a farther one, also kept their old timing.
- **Fix:** Each change of the topology derives the timing from the shard's record again.
- **Test:** `replica_takes_the_round_trip_time_of_a_later_topology`.
