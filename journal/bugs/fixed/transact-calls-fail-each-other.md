# With a run limit of 1, `transact` calls of one client failed each other

- **Found by** model-run tests of the SDKs, on a range. A key without a cache, and a validation after 256 reads, failed likewise.
- **Cause.** A commit that began and ended during another call's run left no trace but the cache, so its conflict was counted as another client's.
- **Fix.** If any other call of the client overlapped it, a call fails only after a *protected* turn: it claims its footprint, reads it again, and runs
  while no other call can write it. If that run reads something else, the next one claims the whole database. With a limit above 3 the last counted run
  is the protected one. Waiting calls also learn which of their keys the client has overwritten, so they need no cache for that.
- **Rejected.** A log of the client's writes, which would attribute each conflict exactly. Every running call retains it, so a stalled call would either
  hold unbounded memory or lose the attribution.
- **Cost.** A call beside others can take a run or two beyond its limit. An exclusive turn delays the client's other transactions on that database by the
  round trips of one run.
- **Tests.** `commit_of_the_same_client_fails_no_call_with_a_limit_of_one_run` and `call_whose_every_run_reads_another_key_ends_beside_the_writes_of_its_client` in
  `crates/kuroshio-client/tests/sdk/transaction_repetition.rs`, their twins in `sdk/typescript/test/transaction-repetition.test.ts`, and `tests/transact-schedules.jsonl`.
