# A restore starts below a source that has skipped sequence numbers

**Open.** No fix was attempted.

- **Found by:** a model-run test on real processes, repeatedly and with a passing control.
- **Symptom:** After `--accept-data-loss` on a recently restored database, a restore of an earlier backup under another name answers the source's feed positions with no events instead of `feed_trimmed`.
- **Cause, by reading:** `compute_initial_sequence` assumes that sequence numbers never overtake the clock, but each accepted loss adds at least 2^32. A restore under the source's name is correct.
- **Test:** none in this repository.
