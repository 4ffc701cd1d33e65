# Callers that retried at once blocked the event loop during an overload

Found by model-run tests of the overload fixes. With 15,000 callers of the TypeScript SDK, no timer ran for 20 s.

- **Cause.** Adding a call failed the calls older than 40 ms, whose callers added further ones in microtasks. The refusal at the limit of pending calls
  did not yield either, in both SDKs.
- **Fix.** Only the throttle's timer and replies fail calls. The refusal at the limit follows a timer of 0 ms, or `yield_now` in Rust.
- **Tests.** "callers that retry at once do not block the event loop" in TypeScript, and `caller_that_retries_at_the_call_limit_does_not_block_its_thread`.
