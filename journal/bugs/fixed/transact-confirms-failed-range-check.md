# TypeScript `transact` took a failed range check as confirmed

- **Found by** model-run tests of the SDKs. A run listed one range twice, another client wrote into it, and the next run returned one
  listing from before the write and one from after it.
- **Cause.** Both pages had one range token, and a batch sends equal checks once. `judgeRun` mapped the failure back to the first page only, so
  the rejection confirmed the second.
- **Fix.** Each check of the run looks up its failure, as the Rust SDK already did.
- **Tests.** "a failed check invalidates every page with its range token" in `sdk/typescript/test/transaction-repetition.test.ts`, and
  `tests/transact-schedules.jsonl`.
