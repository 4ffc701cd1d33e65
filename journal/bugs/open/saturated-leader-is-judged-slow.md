# A leader that its own load saturates can be judged slow

Found by the simulator as seed 1049111, in one of about 350 runs of `HotShard`.

- **Symptom.** 1.2 s after a saturating load began, the node declared itself slower than its region, and transferred both of its leaderships. It recovered 2.5 s later. The load saturates
  any leader, so the transfers gained nothing. They were not repeated.
- **Cause.** A node excuses late samples only while its latest CPU window of 200 ms was 75% busy, and only up to 8 times its smoothed timer delay. The first two samples of the load
  preceded the rise of that average. Then one window between saturated ones was below 75%, so three more samples counted, and the lateness reached 400 ms.
- **Test.** `leader_that_its_own_load_saturates_keeps_its_shards` is expected to fail. It runs such seeds until one fails.

Seeds 1089367 and 1120567 show a needless transfer while all nodes of the region pause. In the first, the leader was judged slow at a delay of 69 ms, and not by the rule for
starved leaders. The cause is not traced further. `leader_in_a_slow_region_keeps_its_shards` runs such seeds until one fails.
