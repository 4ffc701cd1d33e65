# In a tie, a rolling restart stopped the correct region's time

Found by a model-run test of the [first fix](../../decisions/node-clock.md#outvoting-a-wrong-clock), before its release.

- **Symptom.** One of two regions had started an hour behind. After a rolling restart of the other, nothing expired there, and `status` was healthy.
- **Cause.** A restart lost the confirmation of the node's time. Both regions then reported the earlier time.
- **Fix.** From protocol 8, a node inherits the confirmation from a node of its region that has the same time. A node in doubt fails `status`.
  Adopting a confirmed peer's different time was rejected: that peer's clock may have drifted since.
- **Test.** `wrong_start_of_one_of_two_regions_does_not_affect_the_other` and `region_whose_time_is_ahead_in_a_tie_is_reported`.
