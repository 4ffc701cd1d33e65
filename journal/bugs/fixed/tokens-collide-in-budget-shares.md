# A token that filled its share got unrelated tokens refused

Found by a model-run test.

- **Symptom.** One token's streams filled its share, and about 5 of 20,000 idle tokens got 429 for every poll.
- **Cause.** The gateway's budgets, their partitions and `DecodingLimiter` hashed their holders to 4,096 counters.
- **Fix.** The budgets use the [exact table](overload-refuses-unrelated-databases.md). `DecodingLimiter` has a semaphore for each token that holds or awaits permits.
- **Cost.** Each change of a token's reservation takes a read lock.
- **Test.** `full_share_refuses_no_other_holder_or_partition`, `tokens_share_no_permits_and_leave_no_semaphore` and `former_holders_leave_bounded_state`.
