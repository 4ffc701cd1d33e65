# A gateway in a region without a member waits while its ingresses answer but reach no majority

Found by reading, during [a related fix](../fixed/member-cut-from-voters-takes-no-detour.md).

- **Trigger:** Four or more regions. The gateway's ingresses in the home region, of which one has no replica, are cut off from the other members, but not from the gateway.
- **Effect:** Its requests to that region-survivable database time out during the cut, unless it already knows the new leader. Gateways in the members' regions commit.
- **Cause:** The gateway cannot distinguish the partition from an outage of the shard, which must not connect every gateway to the members. A fix needs a report from the ingress, or a detour through a member's region.
- **Severity:** Low; availability only.
- **Test:** `gateway_in_a_region_without_a_member_bypasses_a_stalled_ingress_without_a_replica` in the simulator's `paths.rs`, an expected failure.
