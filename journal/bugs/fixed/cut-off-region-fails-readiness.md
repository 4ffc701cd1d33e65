# Every node of a cut-off region failed `/readyz` while it committed

- **Found by** a model-run test on real processes.
- **Cause.** In a small region each node has a replica of the catalog or of a region-survivable shard, and `/readyz` required a leader for every replica.
- **Fix.** It ignores a replica that spans regions and has been ready since it opened, while another replica of the node is ready. `status` and `verify` still require all.
- **Limits.** [A node that starts during the cut](../open/start-during-cut-fails-readiness.md), or has no replica of a zone-survivable shard, still answers 503. The first keeps the promise that a replica is repaired once `/readyz` succeeds.
- **Test.** `nodes_of_a_cut_off_region_stay_in_their_load_balancer_unless_they_are_isolated`.
