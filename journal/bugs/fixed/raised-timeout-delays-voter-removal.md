# Brief pauses before a leader's death delayed its removal, so a later restart stopped the shard

Found by a model-run test.

- **Symptom:** The leader of a region-survivable shard paused four times and died. A voter that restarted 5.5 s later waited for it, and needed an operator.
- **Cause:** The pauses had raised the election timeout to 9.6 s, and only a new leader removes a dead voter. A follower ignored the transport's report that a remote leader acknowledged no packet.
- **Fix:** That report ends a raised timeout once the silence exceeds the recent ones by a quarter, and after 3 s at the latest ([now 1 s](../open/pauses-delay-failover.md)). The follower sends heartbeat requests meanwhile, because the transport judges only unacknowledged packets.
- **Rejected:** A lower limit of the adaptive timeout, which would depose a busy leader whose node still acknowledges packets.
- **Cost:** A remote leader whose whole process pauses for longer than before can lose its leadership, as it does within a region.
- **Tests:** `dead_leader_is_removed_within_5_seconds_after_its_pauses`, `repeated_pauses_of_a_remote_leader_stop_causing_elections`.
