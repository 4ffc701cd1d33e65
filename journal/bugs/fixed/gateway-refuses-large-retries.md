# A gateway answered retries with `unavailable` behind unread large outcomes

Found by model-run tests of retries.

- **Symptom.** Of 12 retries with outcomes of 4.8 MB whose replies were read only afterwards, 7 got `unavailable`.
- **Cause.** Unsent replies count toward their token's share of the memory, and an outcome that did not fit was discarded.
- **Fix.** A unary commit or cancellation drops the outcome, waits for the memory until its timeout, and fetches the record again.
- **Failed attempt.** With a first-in, first-out wait, one run of three failed: a client that reads in order can wait for memory that its later replies hold.
  Waiters are now ordered by receipt, and the oldest may use the quarter for small replies if later requests have overtaken it.
- **`Exchange` and batches** share each routed write with the router, and repeat it once its outcome is reserved, smallest first. Their replies have
  no order, so they need no queue by receipt. Waiting writes may hold an eighth of the budget, because they could otherwise block each other.
- **Cost.** Two allocations per batched write, which were not timed. A caller can wait for its whole timeout instead of trying another gateway.
- **Later.** [One wait queue](../../decisions/memory-wait-queue.md) replaced both waits, and covers [outcomes that grow in JSON](escaped-outcome-is-discarded.md).
- **Tests.** `large_outcome_of_a_commit_waits_for_memory`, `batch_returns_outcomes_that_together_exceed_the_free_memory` and
  `only_the_oldest_overtaken_request_uses_the_free_part`.
