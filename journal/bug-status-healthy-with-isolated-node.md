# `status` is healthy and `/readyz` is 200 for a node without replicas that reaches no other node

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/status-healthy-with-isolated-node.py` shows it.

- **Class:** other promise (false health).
- **Trigger:** in a cluster of one region, a node without replicas loses its links to all peers. A node has none after a drain, and after
  `resume` or its return from a repair until `balance_delay_ms` has passed. While it is cut off it gets none, so the state lasts.
- **Expected:** `status` exits with 1 and names the node.
- **Actual:** a read through it ends in 503 `timeout`, and `cluster show` lists it as dead. `status` prints "ready" and "The cluster is healthy.", and
  `/readyz` is 200, so a load balancer keeps sending clients to it.
- **Cause:** `Node::list_problems` (crates/kuroshio-node/src/inspector.rs) derives readiness from replicas and from having any catalog copy.
  `list_link_reports` has only links to other regions, and `ClusterStatus::new` (status.rs) ignores `is_dead`.
- **Repeats:** 3 of 3. The control (the node has replicas) passes.
- **Elsewhere:** a running node's `/readyz` was still 200 two seconds after its `cluster remove` (1 of 1). By reading, peers cut it off before it
  learns of the removal, so "the node was removed from the cluster" is not reached.
- **Fix:** make a node that has heard from no peer and no catalog source for several seconds not ready, and report dead nodes in the status.
