# One slow clock and one crash stopped the expiry of a shard's keys

Found by a model-run test of the manual's caveats.

- **Symptom.** A voter had started an hour behind, and another crashed. A lock of 5 s was still held after 20 s.
- **Cause.** The leader confirms the lower of two clocks, and nothing corrected the slow one while all three ran.
- **Fix.** A node takes its peers' time at its start, and compares it again every 30 s. [The design](../../decisions/node-clock.md#outvoting-a-wrong-clock) has the options and the costs.
- **Test.** `lock_expires_on_time_beside_a_voter_that_started_with_a_wrong_clock_and_a_crashed_one` and `time_that_stood_still_returns_to_that_of_the_peers`.
  `node_that_booted_with_a_wrong_clock_keeps_the_time_of_its_peers` replaces a test that asserted the wrong time.
