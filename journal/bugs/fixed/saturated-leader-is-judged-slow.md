# A leader transferred its shards without a gain

**Found by** the simulator, as seeds 1049111 (a saturating load), 1089367 and 1120567 (all nodes of a region pause).

| Situation | Cause, from traces of six seeds | Fix |
|---|---|---|
| A sudden load | The node's own queue excused a late sample only up to 8 times the *average* timer delay, which rises slowly | The delay follows a rise at once |
| The same | One CPU window below 75%, between saturated ones, ended the excuse | A saturation holds for 1 s |
| The same | A job waited in the run queue for just over 1 s, which counted as a stall | On a node that is not slow, a stall must also exceed 16 times its mean delay |
| All nodes pause | A peer's late round was lost if the answer to its next round arrived first, so the peer reported that it was on time | The next sample includes that round's timer delay |
| The same | An idle peer sampled only every 500 ms, and missed its pauses | Idle nodes also check their timer every 70 ms |

**Failed attempt.** A peer vouched for its timeliness only after 250 ms of frequent samples. A starved leader queries each peer too rarely for that,
so 4 of 10,000 runs kept it for over 3 s.

**Costs.** An idle node wakes about 14 times per second instead of twice. A job that really hangs on a saturated node is noticed later: after 2.4 s at a mean delay of 150 ms.
A slowness that begins within 1 s after a saturation is noticed up to 1 s later.

**Result.** Before, 3 of 2,000 runs of `HotShard` and 3 of 2,000 of `SlowRegion` failed. Afterwards all of 10,000 runs of a slow leader passed, 2,000 of each of those two kinds among them.

**Changed test.** `slow_leader_keeps_committing_and_recovers` permitted no error but `overloaded`, in one seed. With this fix that seed had 522 calls that the successor refused while their first transmission
was unanswered, which must end as `unavailable`. Without the fix, one of eight seeds has 5 errors too. The test now runs eight seeds, and permits only that error.

**Tests.** Each failed before the fix: `sudden_load_with_uneven_cpu_windows_is_no_slowness`, `job_that_waits_on_a_saturated_node_is_no_stall`,
`late_round_counts_if_a_later_one_is_answered_first` and `pause_between_sparse_rounds_starts_a_late_round`. They replace two expected failures that ran seeds until one failed.
`own-load-counts-as-slowness.patch` is planted again.
