# The native retry of a KV Connect write got `request_id_conflict`

Found by model-run tests of the clients.

**Symptom.** `/commit` answered 409 to the id, check and V8 bytes that `@deno/kv` had committed.

**Cause.** The record had the [canonical hash](kv-retry-conflict.md), which only KV Connect computed.

**Fix.** After a conflict of a bundle whose `$request_id` check names its id, every API asks again with the other hash (`service/submission.rs`).

**Rejected.** Recording the canonical hash for native commits too would let their retries match with another TTL.

**Cost.** In a batch or an `Exchange` stream, such a bundle takes a task and gets no preferred gateway. Its conflict takes a second round trip.

**Test.** `native_retry_matches_the_record_of_a_write`.
