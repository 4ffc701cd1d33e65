# A revocation aborts a move that a valid token has also requested

Found by a model-run test. `tests/known-issues/revocation-aborts-move-of-valid-token.py` shows it. No fix has been tried.

**Severity.** Low. New in 6a6049fd (the fix of kn24). No data is lost, but nothing reports the abort.

**Promise.** C35 and api.md: a move that got 202 is recorded, and is aborted only without progress, or by the revocation of the requesting token.

**Trigger.** A tenant's token requests a move. The admin token requests the same move, and gets 202. The tenant's token is revoked.
That is also the natural way to hand a move over before a planned revocation.

**Seen.** The revocation answers 200, `moving_to` becomes null, and the home stays `a`. With `--control` (only the admin token requests), it ends in `b`.

**Cause.** `Catalog::start_move` (`crates/kuroshio-catalog/src/moves.rs`) returns early for a repeated move, so `requested_moves.rs` keeps only the first secret.

**Fix.** Let a repeated request add its secret, and abort only if none is valid.
