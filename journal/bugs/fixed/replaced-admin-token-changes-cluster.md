# The old admin token changed the cluster after its rotation was confirmed

Found by model-run tests of the guards.

**Symptom.** The body of a `POST /v1/cluster` followed its head by 700 s, after `cluster confirm`, and drained a node.

**Cause.** The node's own routes read their bodies without the gateway's timeout and second authentication.

**Fix.** `require_cluster_admin` reads the body for all of them, and runs the handler [under a permit](revoked-token-kv-write.md), as do the calls that change
tokens and databases. `cluster confirm` waits for those permits.

**Tests.** `cluster_route_refuses_a_body_that_follows_the_replacement_of_the_admin_token`, `confirmation_waits_for_an_administrative_change_of_a_replaced_admin_token`.
