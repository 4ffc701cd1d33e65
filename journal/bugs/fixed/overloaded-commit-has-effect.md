# A batched commit got `overloaded` after it had committed

Found by model-run tests of client histories.

**Symptom.** A client read the replies to 600 pops of 50 KB late. 113 calls got 429, and their items had left the queue.

**Cause.** The reply queue of batches and gRPC streams, and the JSON formatting of a batch, replaced any large result with the memory budget's refusal.

**Fix.** A discarded outcome is `unavailable`, and a retry with the same id returns it. A discarded read stays `overloaded`.

**Rejected.** Keeping every outcome lets a client that does not read exceed the memory bound, because a small bundle can have a large outcome.

**Test.** `discarded_outcomes_are_not_overloaded_and_a_retry_returns_them`.
