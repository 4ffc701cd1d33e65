# On Deno, one `createToken` call issued two tokens

Found by model-run tests of the clients.

**Cause.** Deno's `fetch` re-sends a `POST` when a reused connection closes, and the node chose a new id for each copy.

**Fix.** `POST /v1/tokens` takes an optional `id`, and a second copy is a `conflict`. The TypeScript SDK chooses the id, and after a conflict rotates that token to
obtain a secret. gRPC is unchanged, because the Rust SDK sends the call once.

A copy that arrived after the token's confirmed revocation still issued a token, until [revoked ids got a permanent tombstone](../../decisions/token-fences.md).

**Test.** "a re-sent copy of a token's creation issues no second token".
