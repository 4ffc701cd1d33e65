# A removed node served a token whose revocation was confirmed

Found by model-run tests of the leads.

**Symptom.** A node was removed while it was cut off. 20 s after the partition it was ready, and returned rows to the revoked token.

**Cause.** It could learn of its removal only from the catalog, and its peers closed its connections without a reason.

**Fix.** After mutual TLS, a peer refuses with a removal byte on TCP or a close code on QUIC. The node then refuses scoped tokens and all databases with `unavailable`, so clients
fail over. The admin token still reaches its status, which an operator needs. It ignores the notice of a peer that is itself removed. The notice is not stored: a restarted node gets it again, and
[accepts no scoped token](kb17-revoked-token-returns.md) meanwhile. While the partition lasts, the node still authenticates the token, but
[without a read lease](kb11-read-of-deleted-database.md) it returns no rows.

**Tests.** `node_that_was_cut_off_during_its_removal_learns_of_it_from_its_peers`, `removed_node_learns_of_its_removal_only_from_a_current_member`,
`removed_node_ends_its_streams_and_refuses_every_token_retryably`.
