# Placement can keep changing preferred leaders

Found by the simulator as seed 1109791, with its very low hot thresholds.

- **Symptom.** The placement of a region with four nodes had not settled when the check's timeout expired. In the last 50 s, the set of hot leaders changed five times, and shards changed
  their preferred leader or a member every 4 to 10 s. Each change but the last ended within 5 s.
- **Cause.** Not traced. The probable one is a cost that crosses the hot threshold in both directions, so that each new hot leader displaces other leaderships.
  The seed also fails without `808a6c44`.
- **Test.** `placement_settles_with_loads_near_the_hot_threshold` is expected to fail. It runs such seeds until one fails, which takes about a CPU-hour, so the suite ignores it.
