# `transact` reported an invalid write as committed if a combined call overwrote it

- **Found by** model-run tests of the SDKs, with a document of 70 levels and with a TTL of 200 years.
- **Cause.** A batch drops a set that a later run overwrites, so no gateway saw it.
- **Fix.** TypeScript drops only a set whose size, depth and TTL it has checked, and leaves the others to the gateway. Rust parses each value when it
  is set, and fails the run on an invalid document or on text that is not UTF-8.
- **Tests.** `invalid_set_fails_its_call_although_a_later_call_overwrites_it` in `crates/kuroshio-client/tests/sdk/transaction_repetition.rs`, its twin
  in `sdk/typescript/test/transaction-repetition.test.ts`, and `tests/transact-schedules.jsonl`.
