# A restore starts below a source that has skipped sequence numbers

- **Found by:** a model-run test on real processes, repeatedly and with a passing control.
- **Symptom:** After `--accept-data-loss` on a recently restored database, a restore of an earlier backup under another name answers the source's feed positions with no events instead of `feed_trimmed`.
- **Cause, by reading:** `compute_initial_sequence` assumes that sequence numbers never overtake the clock, but each accepted loss adds at least 2^32. A restore under the source's name is correct.
- **Fix:** a number beyond the head, and a position of [another history](../../decisions/named-histories.md), get `feed_trimmed`. The restore still starts below the source: the skip may be on a lost cluster, and no backup shows it.
- **Test:** `restore_refuses_the_positions_of_a_source_that_has_skipped_numbers`.
