# A leader that its own load saturates can be judged slow

Found by the simulator as seed 1049111, in one of several hundred runs of `HotShard`.

- **Symptom.** 1.2 s after a saturating load began, the node declared itself slower than its region, and transferred both of its leaderships. It recovered 2.5 s later. The load saturates
  any leader, so the transfers gained nothing. They were not repeated.
- **Probable cause.** A saturated node excuses a delay of up to `PASSES_PER_SAMPLE` times its smoothed timer delay. That average lags behind a growing run queue:
  it was 52 ms when a sample took 164 ms. No experiment has confirmed this.
- **Test.** `leader_that_its_own_load_saturates_keeps_its_shards` is expected to fail. It replays that seed, so after a change of the run it needs another seed, or removal.
