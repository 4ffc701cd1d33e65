# Credits that follow the queue delay

This continues [scheduler.md](scheduler.md). [docs/internals/overload.md](../../docs/internals/overload.md) describes the result.

## Rounds

Unless stated, figures are single runs on an 8-core VM whose host withheld up to 10% of the CPU time.

| Bottleneck | Evidence | Change | Gain by itself |
|---|---|---|---|
| The SDK sent calls that had waited for up to 500 ms, and failed any backlog of that age | Answered p99 of 370 to 450 ms | The throttle decides from the growth of its own backlog | None with the onset included: 356 to 765 ms |
| Credits began only with a leader's refusal, after 450 ms | 102,000 refusals at the leader, and half the goodput for 2 s | A window per flow that starts on a rising delay | 136 to 255 ms |
| A refusal emptied a remote window, which regrew by 1/32 per round trip | Goodput of 62 to 83% in a virtual-time model | A short queue restores the sustained rate | 90 to 93% |
| A short loss of capacity counted as an overload | Refusals at 55,000/s, with a capacity of about 80,000/s | The backlog must also need `overload_timeout` to drain | No refusal in the next 8 runs, then one; its rate is now a decaying peak |
| A start at 50 ms limited a busy leader that was not overloaded | On 81 VMs at 250,000/s, its remote p99 rose from about 110 to 198 to 426 ms, with refusals | Remote flows start at 3 baselines, with a target of about 30 ms + RTT / 6 | Those VMs [still have refusals](tick.md#vm-81-with-50-s-at-the-peak). In the model, a remote client's first refusal now takes 1.1 to 1.3 s |

Three alternating runs of `scripts/measure-overload.py` on a 32-core host, before the table's last change, which does not change local flows, with three nodes of two cores.
Steal was 0 to 72 s per run, and at most 1 s in the third pair. Times are in ms.

| Measure | 450,000 commits/s: before | After | 50,000 scans/s: before | After |
|---|---|---|---|---|
| Others' p99, about 15 alone | 195, 192, 153 | 87, 120, 80 | 46, 25, 36 | **81, 34, 76** |
| Answered p99 | 474, 770, 484 | 141, 163, 122 | 384, 415, 378 | 124, 175, 129 |
| Slowest refusal | 1,046, 950, 902 | 757, 959, 708 | 948, 957, 908 | 729, 714, 714 |
| Thousands completed per s | 103, 137, 135 | 150, 115, 155 | 8, 13, 11 | 10, 12, 9 |

On one core per node, the p99 beside scans was 26 ms in both versions. These runs had two event loops per node, which is not the default:
see [shared-path.md](shared-path.md).

**The neighbors' target needs more than admission.** Beside 50,000 commits/s, under half of the capacity, their p99 already rose from 16
to 23 ms. At saturation the leader's runtime threads waited for a core as long as they ran.

| Failed attempt | Result |
|---|---|
| A small fixed window | 1,024 requests in flight gave 45,000/s of 115,000/s, and a neighbor p99 of 29 ms |
| A target of 12 or 15 ms | No gain for the neighbors |
| Background threads at nice +7; demoted reads under `SCHED_IDLE` | Within the noise |
| A window for every flow with 32 pending requests | In the simulator, a neighbor was limited by another's queue, and 54 of its requests were refused |

## A start delay of 300 ms

On [VM-81 at 250,000/s](tick.md#vm-81-with-50-s-at-the-peak), the classes of the hottest databases had refusals in every run with credits. We suspected a needless limit,
and raised the flow's start delay from 50 to 300 ms. These runs followed the others on the same VMs, and did not alternate with them.

| Start delay | Transactions without an outcome | Requests shed by leaders | By gateways |
|---|---|---|---|
| 50 ms | 249,975; 47,698; 49,927 | Not recorded | Not recorded |
| 300 ms | 96,498; 62,879 | 51,043; 43,332 | 31,330; 21,251 |

**It was rejected.** One or two leaders had over 98% of the leaders' refusals, and a refusal starts the limit at any start delay. Their event loops ran for 50 to 54% of the
time and waited for a core for 37 to 45%. The pipelines refused nothing. Clients of all nine regions were refused.

## The earlier 27 mechanisms

| Mechanism | Fate |
|---|---|
| SDK: throttle | Replaced by credits and the growth rule |
| Router: delay windows | Replaced by one window type, which also replaced the credit accounts and the light-flow bypass. The region's instance stays: without it, 10,000 light databases at twice the capacity had a delay of 4.1 s in the model, and under 200 ms with it |
| Router: age-based refusal | Deleted, with the refusal for a congested return link. On a 40 Mbit/s link at twice its capacity, goodput was equal, and the slowest refusal fell from 3.3 to 1.1 s |
| Router: congestion flag, link allowance | No longer refuse. They are inputs of the fair queue |
| Replica: queue share, delay limit, iteration cap | Replaced by the fair queue and its turn |
| Pipeline: count caps | Deleted |
| Gateway's token budget, router's and pipeline's byte shares, result budget | One rule, `compute_free_bytes`. The pools stay separate, because a request holds memory in an earlier one while it needs a later one |
| SDK and router: retry budgets | Kept. They bound copies after timeouts, which need no credit; [overload-control.md](overload-control.md) has the collapse that such copies caused |
| SDK: call cap. Gateway: connection slots, stream bound, result wait queues | Kept as memory bounds of what no scheduler sees; not measured again |
| Transport: queue limits, congestion controller, copy limiter | Kept: [transport-congestion.md](transport-congestion.md) |
| Replica: append window, withheld acknowledgments, catch-up credit. Pipeline: unapplied bytes | Kept as flow control of stamped work, which cannot be refused |
| Pipeline: rate quota | Kept as a tenant's setting |
