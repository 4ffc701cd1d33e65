# With one slow clock, a failover backdated commits

Found by a model-run test of the manual's caveats.

- **Symptom.** A commit that was sent 5 s after the time T got the commit time T - 5 s, so `restore --time T` included it.
- **Cause.** Only the former leader knew the time that it had confirmed to the backup. Its successor took the lower of two clocks, of which one had started an hour behind.
- **Fix.** A node takes its peers' time at its start. For clocks that nothing outvotes, a backup notes each event below an earlier bound, and `restore` refuses the times in between.
  Giving such an event the bound's time was rejected: a bound from fast clocks would then hide later commits. [The design](../../decisions/node-clock.md#outvoting-a-wrong-clock) has the options and the costs.
- **Test.** `failover_beside_a_voter_that_started_with_a_slow_clock_backdates_no_commit` and `time_between_a_backdated_commit_and_an_earlier_bound_is_refused`.
