# After a counter update beyond its bounds, the two SDKs read different values

- **Found by** model-run fault tests. A Rust run read the old value, and a TypeScript run the sum. Neither can commit, but a function can throw what it read.
- **Fix.** In both, an update that fails leaves the run's view unchanged. The sum was the other choice, but an overflow has none.
- **Tests.** "a counter update that fails leaves the run's view unchanged" in `sdk/typescript/test/transaction.test.ts`, its twin in
  `crates/kuroshio-client/tests/sdk/transaction_repetition.rs`, and `tests/transact-schedules.jsonl`.
