# A node with a new disk cannot find the cluster after the other founders have left

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/kb35-new-disk-cannot-find-cluster.py` shows it.

- **Class:** hang of one node. docs/placement.md "Limits" warns of it, and gives a manual remedy.
- **Trigger:** three of four founders are replaced. The fourth, which has no replica at that time, gets a new disk and is resumed.
- **Expected:** `/readyz` is 200. **Actual:** 503 after 45 s, "the node has no copy of the catalog yet", and no request through it is answered.
- **Cause:** `survey_peers` (crates/kuroshio-catalog/src/replication/selection.rs) asks only the nodes of `spec.json`, and no peer connects to a node without replicas.
- **Repeats:** 2 of 2. The control (one other founder remains) passes. The third of three founders, which was a member of every shard, rejoined unaided (1 run).
- **Fix (possible):** let the controller connect periodically to its nodes that do not report, and let a node take the catalog from an authenticated inbound peer.
