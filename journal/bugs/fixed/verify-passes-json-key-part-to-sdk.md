# `kuroshio verify` passed a key part in its JSON form to the TypeScript SDK

- **Found by:** a run of 900 s at `5c7db9d0` with `--typescript-sdk`, seed 3751424363010245633. It ended after 804 s.
- **Symptom:** `verify` reported a violation: `commit ended with TypeError: key[5] is [object Object]`. The SDK had refused that argument before sending anything.
- **Cause:** `clients/sdk.mjs` converted `{"bigint": ...}` only in a mutation's `key` and `range`, and `{"bytes": ...}` nowhere. The rows of ranked sets have such parts, and the workload reuses the keys that it has read.
- **Fix:** `clients/protocol.mjs` converts the parts of a whole command for all three libraries, so a new field needs no conversion of its own. Results convert both forms back.
- **Test:** "the driver of the SDK converts the key parts in every field" in `sdk/typescript/test/verify.test.ts`.
