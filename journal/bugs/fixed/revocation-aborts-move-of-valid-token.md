# A revocation aborted a move that a valid token had also requested

- **Found by** a model-run test of [the abort](kn24-move-finishes-after-revocation.md), before any release.
- **Symptom.** The admin token got 202 for a tenant's unfinished move, and the revocation of the tenant's token aborted it.
- **Cause.** Only the first request stored its secret.
- **Fix.** A repeated request adds its secret, and a confirmation aborts only if none is valid. It first empties the list under a check, so a concurrent request either keeps the move, or
  waits for the abort and begins a new one.
- **Cost.** A repeated request takes one more read of the catalog, and a write for a new secret.
- **Test.** `move_continues_until_every_token_that_has_requested_it_is_revoked`.
