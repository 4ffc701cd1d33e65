# One node that is cut off from its own region makes its region-survivable databases unavailable, and nothing repairs it

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/leader-cut-off-from-own-region.py` shows it.

- **Class:** crash or hang (6 of the 8 other nodes cannot serve a database whose shard has a leader and all voters).
- **Trigger:** default settings, 3 regions of 3 nodes. The leader of a `survive = "region"` shard loses its links to the two other nodes of its region (TCP),
  and keeps those to other regions (UDP).
- **Expected:** commits through the other 8 nodes, as when the node is cut off from everything.
- **Actual:** from 45 s to over 70 s after the partition, commits time out through every node without a replica, in all three regions. `cluster show` lists
  the node as `dead`, and still as the preferred leader of the `stable` shard. Its `survive = "zone"` shards fail over.
- **Cause:** `IngressTable::choose_ingress` (`crates/kuroshio-routing/src/ingress_table.rs`) takes the first ingress that is not suspect, and any message,
  such as a `Pong`, ends the suspicion (`Router::handle_message`). So requests return to ingresses that cannot reach the leader. Those never relay through
  a remote member (`Router::choose_target`). `Planner::has_failed` (`crates/kuroshio-placement/src/planner/mod.rs`) never holds for a leader, which lists itself as healthy.
- **Repeats:** 2 of 2, and twice more with background load. The control (a complete partition of that node) exits with 0.
- **Elsewhere:** in one run with load, a remote gateway whose first ingress was the cut-off node could not reach the region's zone database for 42 s.
- **Fix:** rotate the ingress with each unanswered transmission, and let the controller transfer the leadership away from a node that is dead.
