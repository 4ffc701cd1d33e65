# A rolling restart adopted a false step of under 1 s

Found by a model-run test of the [first fix](../../decisions/node-clock.md#outvoting-a-wrong-clock), before its release.

- **Symptom.** After restarts with wall clocks that were 0.9 s ahead, a lock of 15 s ended after 14.1 s.
- **Cause.** A starting node kept any time within the tolerance of 1 s.
- **Fix.** A start goes back to the peers' time from a lead of 10 ms beyond the delay of their answers.
- **Test.** `rolling_restart_under_a_small_step_shortens_no_lock`.
