# A `null` or `undefined` expiry issued a token that never expired

**Found by** a model-run test of the protocols.

**Symptom.** `expires_at_ms: Date.now() + undefined` is sent as `null`. That request, and `createToken` with `expiresAtMs: undefined`, returned a permanent token.

**Cause.** The gateway and the TypeScript SDK treated the field as absent.

**Fix.** The gateway answers 400, and the SDK throws a `TypeError`. `"shards": null` in `force-recovery`, which selected all shards, is refused too.
Every other use of `parse_nullable` is a field that the manual lists.

**Test.** `null_expiry_is_refused` in `crates/kuroshio-gateway/tests/server/tokens.rs`, `null_does_not_select_all_shards`, and the test of expiring tokens in `sdk/typescript/test/api.test.ts`.
