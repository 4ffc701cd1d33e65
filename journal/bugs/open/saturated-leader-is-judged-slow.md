# A leader that its own load saturates can be judged slow

Found by the simulator as seed 1049111, in one of about 350 runs of `HotShard`.

- **Symptom.** 1.2 s after a saturating load began, the node declared itself slower than its region, and transferred both of its leaderships. It recovered 2.5 s later. The load saturates
  any leader, so the transfers gained nothing. They were not repeated.
- **Cause.** A node excuses late samples only while its latest CPU window of 200 ms was 75% busy, and only up to 8 times its smoothed timer delay. The first two samples of the load
  preceded the rise of that average. Then one window between saturated ones was below 75%, so three more samples counted, and the lateness reached 400 ms.
- **Test.** `leader_that_its_own_load_saturates_keeps_its_shards` is expected to fail. It replays that seed, so after a change of the run it needs another seed, or removal.
