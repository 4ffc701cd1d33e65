# A node that starts while its region is cut off fails `/readyz`, although it commits

The remainder of [an earlier fix](../fixed/cut-off-region-fails-readiness.md).

- **Effect.** A load balancer avoids the node until the other regions are reachable again. If all nodes of the region restart, it has none.
- **Cause.** The node's replicas of shards that span regions have not been ready since their start.
- **Not fixed.** `/readyz` also tells an operator that a restarted replica is repaired, so that the next node may restart. Success here would break that promise. A fix needs two endpoints, and was not built.
- **Test.** `tests/known-issues/start-during-cut-fails-readiness.py` is expected to fail.
