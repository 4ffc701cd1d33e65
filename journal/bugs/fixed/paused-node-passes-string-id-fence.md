# A retry that waited at a paused node executed in a later database

- **Found by** model-run tests of [the fence for retries](late-string-id-reaches-successor.md).
- **Cause.** The node computed the start of the call from the time at which it read its socket.
- **Fix.** A timer of 200 ms measures the stalls of the process. For 1 s after one, a retry that would be fenced if it had waited throughout gets `unavailable`. Its next attempt gets a final answer.
- **Test.** `retry_that_may_have_waited_during_a_stall_is_refused_retryably`.
- **Cost.** Five more wake-ups per second.

This mechanism and its tests were replaced by [incarnations](../../decisions/incarnations.md).
