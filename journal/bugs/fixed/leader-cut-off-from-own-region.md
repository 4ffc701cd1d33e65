# One node that was cut off from its own region made its region-survivable databases unavailable

- **Found by** model-run tests of replication.
- **Symptom.** A leader lost its links within its region, and kept the others. Commits timed out through every node without a replica, and nothing repaired that.
- **Cause.** The leader kept its quorum, but all requests enter through nodes of its region. The controller could not reach it either, and
  never regarded a node as failed that the leader lists as healthy.
- **Fix.** A router whose queries the leader has not answered for 1 s relays through a member in another region that names it.
  After `repair_delay_ms` the controller moves the leadership to another region, and replaces the node like a draining one.
- **Rejected.** A leader that resigns when the catalog marks it as dead: if it leads the catalog, that mark is never written. Rotating the ingress does
  not help the gateways of the leader's own region.
- **Tests.** `every_node_reaches_a_leader_that_is_partitioned_from_its_region`, `leader_that_is_partitioned_from_its_region_is_replaced`.
- **Cost.** Until the repair, such a request takes two more round trips between regions.
- **Limit.** For one failed link within a region, see [bug-broken-link-hides-leader.md](broken-link-hides-leader.md).
  For the cut-off node as an ingress, see [bug-cut-off-ingress.md](cut-off-ingress.md).
