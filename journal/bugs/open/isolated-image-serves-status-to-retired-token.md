# An isolated node on an old image gives a retired admin token its status and metrics

- **Found by** reading [the fences](../../decisions/token-fences.md).
- **Symptom.** The token gets those two routes, and no data. It cannot [override the node](../fixed/kn21-retired-admin-token-takes-over-node.md).
- **Cause.** A node that reaches no quorum has the same inputs whether or not its token was retired after the image was taken.
- **Attempt.** Requiring the token lease for both routes refused the retired token. It refused the current one too, so three tests of `force-recovery` failed: an override takes its nonce and the
  waiting replicas from that status. A proof of the node's key would repair the override, but metrics and `status` would still go blank during every loss of a quorum. The change was dropped.
- **Test.** `isolated_image_refuses_its_status_to_a_retired_admin_token`, an expected failure.
