# A false step of under 1 s made a lock expire early

Found by a model-run test of the consensus protocol.

- **Symptom.** All wall clocks stepped ahead by 0.9 s, and a lock of 150 s ended after 149.86 s.
- **Cause.** A node slewed toward any wall clock within 1 s, without the agreement of 5 minutes.
- **Fix.** The slewing is deleted. The kernel adjusts the rate of the elapsed time together with that of the wall clock, so only steps separate them.
  Lengthening new deadlines would not have protected a lock from before the step. [The design](../../decisions/node-clock.md#outvoting-a-wrong-clock) has the options and the costs.
- **Test.** `small_step_of_all_wall_clocks_shortens_no_lock`. `small_step_of_one_wall_clock_is_adopted_after_5_minutes` replaces the test of the slewing, and the simulator no longer excuses a slew.
