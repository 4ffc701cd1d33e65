# `transact` retried without limit if a counter update was expected to fail

- **Found by** model-run tests of the SDKs. A purchase with too little gold and a changing price sent 193 bundles in 60 s, and did not end.
- **Cause.** Such a run gets a separate bundle. Those do not block each other, so none of their failed checks was counted.
- **Fix.** A failed check of a separate bundle counts, unless the claim of another separate bundle conflicts with it. A run that is alone in its group
  is not repeated to get a separate bundle.
- **The whole kind.** No uncounted repetition had a bound. A call that shared each batch with another call's failed check ran until those calls ended.
  A ticket now counts its deferrals since the last conflict. From 8 it gets protected turns, from 16 they claim the whole database, and any further
  repetition counts as a conflict.
- **Rejected.** Counting every failed check. After an invalid shared bundle, 199 calls on one key get separate bundles, and 198 of them fail on the first.
- **A wrong first attempt.** The Rust queue kept the ticket from a call's first wait, so the count never rose there. The test found it.
- **Tests.** `conflicts_of_a_run_whose_counter_update_is_expected_to_fail_are_counted` and
  `call_ends_although_each_batch_that_it_joins_has_a_failed_check_of_another_call` in `crates/kuroshio-client/tests/sdk/transaction_repetition.rs`, and their
  twins in `sdk/typescript/test/transaction-repetition.test.ts`.
