# One fast clock and a graceful restart made a lock of 2 s last an hour

Found by a model-run test of the manual's caveats.

- **Symptom.** One voter's wall clock stepped ahead by an hour, and another voter was restarting. The deadline of a new lock was 3,602 s after its commit.
- **Cause.** A TTL counted from the later of two clocks, including a step that the other nodes had already contradicted.
- **Fix.** A node no longer reports a step that a majority has refuted and that no node of its region shares. While two voters differ by over 10 s and no third has decided, a TTL gets `unavailable`.
  [The design](../../decisions/node-clock.md#outvoting-a-wrong-clock) has the options and the costs.
- **Test.** `outvoted_step_lengthens_no_lock_while_the_third_voter_is_down`, `ttl_is_refused_while_two_wall_clocks_differ_and_no_third_answers` and `ttl_is_refused_while_two_followers_share_an_outvoted_step`.
  `lock_that_is_acquired_beside_a_slow_clock_survives_the_return_of_the_third_voter` now requires the refusal at a lag of an hour, and the full lifetime at a lag of 9 s.
