# Through `force-recovery`, a retired admin token read data and created tokens

- **Found by** a model-run test of the documented caveats.
- **Symptom.** The token overrode an isolated node on an old image. As a sole voter without the fence, that node then granted itself token leases.
- **Cause.** Every route under `/v1/node/` was exempt from the lease, because an operator must be able to recover a node without a quorum.
- **Fix.** An override needs a lease, or an HMAC of its body and a nonce of the process under the node's private key. The command reads that key from `nodes/NAME` beside the cluster file.
- **Rejected.** A file with a nonce in the data directory. It proves the same access, but needs a login on every waiting machine within the 7 s of an override.
- **Cost.** `cluster.json` alone no longer recovers a node without a quorum. `restart_at_the_time_of_a_death_stops_until_the_operator_overrides` calls the route directly, and now sends the proof.
- **Test.** `override_without_a_token_lease_needs_the_key_of_the_node`.
- **Limit.** The retired token still got the status and the metrics of such a node, until [a later fix](isolated-image-serves-status-to-retired-token.md).
