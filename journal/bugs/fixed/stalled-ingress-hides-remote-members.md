# A gateway in a region without a member waited while its ingresses answered but reached no majority

Found by reading, during [a related fix](member-cut-from-voters-takes-no-detour.md).

- **Symptom:** With four or more regions, the gateway's ingresses in the home region, of which one had no replica, were cut off from the other members, but not from the gateway.
  Its requests to that region-survivable database timed out during the cut, unless it already knew the new leader.
- **Cause:** The gateway cannot distinguish the partition from an outage of the shard, which must not connect every gateway to the members. So it had no further candidate.
- **Fix:** Once its ingresses of the home region have all failed or stalled, it also tries its ingress of each member's region. That relay uses the member in its own region, and its result names the leader.
  The gateway already has those connections, and no message changed. A relay on `3fea47d4` helps only if it has a replica or knows the leader.
- **Cost:** If no such ingress has a replica, its own ingresses must stall too: in the simulator, commits are delayed for about 6 s after the cut, and none fails.
  If an outage of the shard ends with a leader in the home region, a gateway can keep the longer path until its stalls expire after 60 s.
- **Tests:** `gateway_in_a_region_without_a_member_bypasses_a_stalled_ingress_without_a_replica` and `gateway_without_a_member_as_ingress_*` in the simulator's `paths.rs`.
