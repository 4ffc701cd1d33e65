# `kuroshio verify` can pass a key part in its JSON form to the TypeScript SDK

- **Found by:** a run of 900 s at `5c7db9d0` with `--typescript-sdk`, seed 3751424363010245633. It ended after 804 s.
- **Symptom:** `verify` reports a violation: `commit ended with TypeError: key[5] is [object Object]`. The SDK has refused that argument before sending anything. The run's other checks had no violation.
- **Probable cause, by reading:** `clients/sdk.mjs` converts `{"bigint": ...}` only in a mutation's `key` and `range`, but not in checks, prefixes or reads. The rows of ranked sets have such parts. The command was not logged.
- **Not attempted:** Converting every key there.
- **Test:** None.
