# A combined `transact` run looped for ever on another run's stale writes

- **Found by** model-run tests of the SDKs. One call wrote a link from stale values, and the next call of its batch walked the resulting cycle
  without a request. That blocked the event loop.
- **Cause.** The validation after 256 reads covered the run's own reads, and not those from which the inherited writes followed.
- **Fix.** Both SDKs discard a run with inherited writes at its first validation. It runs again in a protected turn, and that counts as no conflict.
- **Rejected.** Validating the batch's reads too. Current reads do not make the inherited state valid: an earlier run can have a counter update or a
  value that will be refused, and its pushes are invisible.
- **Cost.** A call with 256 or more reads shares no bundle with an earlier call.
- **Tests.** `run_that_loops_on_the_writes_of_an_earlier_run_of_its_batch_is_discarded` in `crates/kuroshio-client/tests/sdk/transaction_repetition.rs`,
  its twin in `sdk/typescript/test/transaction-repetition.test.ts`, and `tests/transact-schedules.jsonl`.
