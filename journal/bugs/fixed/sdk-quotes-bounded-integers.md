# The TypeScript SDK's requests violated `openapi.yaml`

Found by a model-run test.

- **Symptom.** `limit`, `count`, `min_count`, `count_at_most`, `ttl_ms`, `lease_ms`, `max_commits_per_s`, `revision` and `incarnation` were decimal strings. A node accepts those, but a validating proxy would not.
- **Cause.** The SDK quoted every integer, although the schema allows that only in a `LargeInteger`.
- **Fix.** `encodeInteger` quotes them only beyond 2^53 - 1.
- **Test.** `sdk/typescript/test/wire-integers.test.ts`.
