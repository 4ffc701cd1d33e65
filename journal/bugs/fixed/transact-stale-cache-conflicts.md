# A stale cache caused 20 conflicts on an idle database

- **Found by** model-run tests of the clients. A function that probed 25 stale slots one by one ended with `TooManyConflictsError`.
- **Cause.** Every run took unobserved keys from the cache, and a rejection corrects only those that the run reached.
- **Fix.** In both SDKs, only the first run uses the cache.
- **Test.** `chain_of_stale_keys_causes_one_conflict` in `crates/kuroshio-client/tests/sdk/transaction.rs`, and
  `sdk/typescript/test/transaction-reads.test.ts`.
- **Cost.** A later run that reaches other keys than the first reads them, even if the cache has their current values.
