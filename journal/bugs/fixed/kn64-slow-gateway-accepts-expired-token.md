# A node that started with a slow clock committed for an expired token

Found by a model-run test of the manual's caveats.

- **Symptom.** After each start with a wall clock that was 30 minutes behind, the token committed once. If the whole region was behind, it committed continuously.
- **Cause.** The gateway tested the expiry by its own clock until its first report, and then by its region's.
- **Fix.** A token with an expiry gets `unavailable` until the node has compared its time, and while it has expired by the time of peers that may be correct.
  The leader does not test the expiry, which would have changed every request. [The design](../../decisions/node-clock.md#outvoting-a-wrong-clock) has the options and the costs.
- **Test.** `node_that_starts_with_a_slow_clock_never_accepts_an_expired_token`.
