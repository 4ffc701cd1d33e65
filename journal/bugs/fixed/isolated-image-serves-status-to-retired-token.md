# An isolated node on an old image gave a retired admin token its status and metrics

- **Found by** reading [the fences](../../decisions/token-fences.md).
- **Symptom.** The token got every status route, which includes the names of databases, and the metrics.
- **Cause.** Those routes needed no token lease for the admin token, because an operator must be able to inspect a node without a quorum. Such a node has the same inputs whether or not the token was retired.
- **Fix.** Without a lease, no answer depends on the token alone. With a proof of the node's key, as in [an override](kn21-retired-admin-token-takes-over-node.md), the admin token gets everything.
  Otherwise a status gets 503 with the causes that `/readyz` gives, and `/metrics` [only the health gauges](lost-quorum-hides-metrics.md). The refusal carries the nonce, and the commands then send the proof.
  They count a node that refuses for lack of it as running, and `force-recovery` then stops.
- **Failed attempt.** Requiring the lease alone refused the current token too, so no override was possible.
- **Cost.** With `cluster.json` alone, and on the status page, such a node shows its problems, but not its replicas and links. `status` takes two round trips to it.
- **Limits.** The command line of `3fea47d4` sends no proof, so the rule starts with cluster version 8, and an image from before that [keeps the old behavior](unfinalized-image-serves-status.md). So does a node with
  `testing.allow_fault_injection`, because a test must heal its partition.
- **Tests.** `isolated_image_refuses_its_status_to_a_retired_admin_token` and `node_without_a_quorum_shows_its_health_to_tokens_and_its_status_to_its_key`.
