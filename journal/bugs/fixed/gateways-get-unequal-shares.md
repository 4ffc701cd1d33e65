# One gateway's callers timed out while others saturated the database

Found by model-run seeds of `callers_with_a_fixed_concurrency_on_several_gateways_are_not_refused`.

**Symptom.** With 750 readers on three gateways, one gateway completed up to 5 times the reads of another, and 3 of 24 seeds had a timeout or a refusal.

**Causes.**

1. The gateways shared one FIFO queue at the leader, so each window saw the same delay. Small errors in their baselines decided the shares.
2. A request that the leader refused returned to the *end* of its gateway's queue. After a few refusals it expired, and expiries count as growth, so the gateway then refused its whole backlog.
3. The eighth refusal was final, although the gateway had no overload.

The total varied from 11,000 to 300,000 reads because the simulated cores are 10 times slower than the read meter assumes. The saturated leader's estimated work is then
just below `busy_us_per_s`, and only some seeds start to offload its reads.

**Fix.**

- Within a flow, the sending nodes take turns (`kuroshio-scheduler/src/lanes.rs`).
- A window's aim rises by an eighth of the wait in front of it, up to 200 ms. That equalizes the shares where the queue is no fair one, as on read servers.
- A refused request keeps its position, and is repeated until its deadline while its flow gets answers.

Seeds 0 to 47 have no error. The ratio of the shares is at most 1.4 in 47 of them, and 1.9 in one.

**Failed attempts.**

| Change | Result |
|---|---|
| Turns alone | Ratios of 1.8, and 3 with read servers. Most of the delay is in jobs and event loops |
| The backlog raises the target, and not only the aim | A window beside an unlimited one no longer corrected its baseline: a ratio of 10 for commits |
| A higher aim also after a stall | If the path had become longer, the window stayed at 62% of the capacity |
| A higher aim only once the limit has reached its target | The first window to reach it kept the others from doing so |

**Cost.** A node that relays for many gateways gets one turn. Callers with a fixed concurrency keep a longer queue at the leader, and a path that lengthens under their limit can cost them 15% of the rate.

**What remains.** [The shares of commits](../fixed/leader-gateway-gets-more-commits.md).

**Tests.** The scenario above, now with 28 runs, `gateways_with_equal_callers_get_similar_shares`, `refused_request_keeps_its_position_in_a_constant_backlog`,
`backlog_does_not_keep_a_limit_on_a_longer_path` and `sources_of_a_flow_take_turns_and_only_the_late_one_is_refused`.
