# A burst, stall or failover that filled a leader's memory was refused

Found by a model-run comparison of the manual's pages.

- **Cause.** The gateway passed on a new leader's `unavailable` at once, and a full share's `overloaded` after at most 8 transmissions.
- **Fix.** It holds such a request in the queue of its flow, or repeats it with a backoff (`router/deferral.rs`), until the deadline or a growing backlog.
  A refusal now settles its transmission, so the excess of a real overload is still `overloaded`.
- **Failed attempt.** A limit of five refusals while the shard answers refused a draining backlog, and delayed real refusals by 1.8 s.
- **Tests.** `backlog_beyond_the_memory_of_the_leader_waits_at_the_gateway` and `overload_that_fills_the_memory_of_the_leader_is_refused`. Two scenarios in `retries.rs`
  expected a refusal during a stall of 400 ms, and now require the original outcome.
