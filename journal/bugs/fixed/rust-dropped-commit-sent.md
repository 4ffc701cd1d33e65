# The Rust SDK sent a commit after its future was dropped

- **Found by** model-run tests of the clients. A commit that timed out during an outage of 600 ms was first sent when the stream
  reopened.
- **Cause.** Only the timer of a call tested whether its caller still waited.
- **Fix.** `poll_batch`, through which every attempt passes, skips such a call.
- **Test.** `call_whose_future_was_dropped_is_not_sent` in `crates/kuroshio-client/src/dispatcher/tests.rs`.
