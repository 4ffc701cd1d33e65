# An isolated node on an old image gives a retired admin token its status and metrics

- **Found by** reading [the fences](../../decisions/token-fences.md).
- **Symptom.** The token gets those two routes, and no data. It cannot [override the node](../fixed/kn21-retired-admin-token-takes-over-node.md).
- **Cause.** A node that reaches no quorum has the same inputs whether or not its token was retired after the image was taken.
- **Attempt.** Requiring the token lease for both routes refused the retired token. It refused the current one too, so three tests of `force-recovery` failed: an override takes its nonce and the
  waiting replicas from that status. A proof of the node's key would repair the override, but metrics and `status` would still go blank during every loss of a quorum. The change was dropped.
- **Test.** `isolated_image_refuses_its_status_to_a_retired_admin_token`, an expected failure.

## Review

A second model-run reading checked this against `run_admin_request`, and on a cluster. **The node cannot tell the tokens apart, but a fix exists.**

- **The symptom is wider.** Every path that ends in `/status` is exempt from the lease. Without a quorum, the admin token also got `/v1/cluster/status`, and the names of databases from
  `/v1/cluster/databases/status`, which takes a search. Where faults can be injected, `PUT /v1/node/faults` is exempt too.
- **The cost of the attempt is already paid for metrics.** The manual scrapes them with a monitor token, which [gets 503](lost-quorum-hides-metrics.md) without a quorum.
- **Fix, not built.** Without a lease, let no answer depend on the token alone:

| Request without a lease | Answer |
|---|---|
| With a proof of the node's key, as in an override | The whole status. The refusal of a request without it carries the nonce |
| `/metrics` | For every caller, only the health gauges, whose content `/readyz` already publishes |
| Any other | 503 with the causes that `/readyz` gives, which `kuroshio status` prints as the node's problems |

With `cluster.json` alone, `status` would then show the problems of such a node, but not its replicas and links. The command line of `3fea47d4` sends no proof, so the rule must wait for cluster version 8,
and an image from before that keeps the old behavior.
