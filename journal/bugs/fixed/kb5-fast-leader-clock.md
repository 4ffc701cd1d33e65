# A fast leader clock expired a lock early

- **Found by** model-run tests of known limits.
- **Symptom.** With the leader's clocks at twice the correct rate, a lock of 1.5 s on an idle shard lasted 0.9 s.
- **Cause.** The leader extrapolated the followers' readings with its own clock, so that clock alone advanced the commit time.
- **Fix.** Only plain readings of a quorum take the commit time to a deadline. An extrapolated commit time can still be ahead, so an absolute deadline
  (Deno's `expireIn`) that no quorum has reached is stored as at least 1 ms after it. See [quorum-time.md](../../decisions/quorum-time.md).
- **Tests.** `fast_leader_clock_neither_shortens_nor_extends_a_lock`, `absolute_deadline_before_a_commit_time_that_is_ahead_does_not_pass_early`.
