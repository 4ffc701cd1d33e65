# A retry with a large outcome was refused as `overloaded`

- **Found by** a model-run review of the [bound on recorded outcomes](retried-outcomes-exceed-memory.md), which caused it.
- **Cause.** A lookup whose outcome did not fit in the budget of read results returned that budget's refusal, which tells a client that the call had no effect.
- **Fix.** The request waits without its outcome, reserves the memory, and reads the record again (`database/deferred_lookups.rs`). At its deadline it ends as `timeout`.
- **Cost.** A second scan of the id's time bucket.
- **Tests.** `recorded_outcomes_beyond_the_result_budget_wait_until_it_has_room` and `retry_without_memory_delays_no_other_request_and_ends_at_its_deadline`.
