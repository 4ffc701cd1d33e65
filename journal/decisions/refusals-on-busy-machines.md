# Refusals on busy machines

## Problem

[VM-81](../measurements/fleet-81.md) refused 1.6 million transactions, although its nodes used at most 1 of their 2 cores. Its counters showed three patterns:

| Pattern | Evidence | Cause |
|---|---|---|
| The hottest database | Its leader refused, and committed 7,000 to 13,000 of 30,000 bundles/s | Two limits per turn. Once turns were 20 ms apart, the count of recent evaluations had expired, so a database took 256 bundles per turn. The turn budget allowed 500. The loop's other tasks had no limit |
| Local calls, after 43 ms | 1,673 on one client, while no node refused | A gateway's window took the machine's variable delay for its flow's queue. Each round then cut the answer rate, until the SDK's backlog counted as an overload |
| The repair of a zone | Refusals began in the second in which 10 snapshots did. Each node sent and received about 15 MB/s, with the floor at 4 in all | The bulk rate adopted the overloaded latency as its baseline, and overload control then held that latency constant. With two voters, a late follower also lifted the throttle of a learner |

The first two causes were found in the code and reproduced. The VMs did not record the bulk rate, so the shares of the third one's two parts are unknown.
The SDK and the benchmark were not at fault: in a model, single stalls of 200 and 500 ms caused no refusal.

## Changes

1. **Turns.** The time between two turns counts as at most one period of a database's progress. The turn budget rises to a quarter of that time, up to 4 ms.
2. **Variation.** A window records the delays that fell without a limit, or did not respond to one: at most 100 ms, with a decay of 10 s. Its start delay is at least
   three times that, and its target twice. This does not apply above 2,000 requests in flight.
3. **Bulk rate.** A sample of the [speed monitor](slow-nodes.md) that is 25 ms late lowers the rate whatever the baseline, also before a transfer starts. The throttle
   is lifted only if a voter lacks committed entries.

**`5120ffbb` removed the first half of change 3, with its two tests.** In [two runs on VMs](../measurements/fleet-81.md#fourth-attempt) the move of a hot database took over 5 minutes instead of 33 s,
and filled a disk. The figures below for the repair of a zone include the removed rule. It has [returned for repairs only](../bugs/fixed/repair-displaces-requests.md).

## Measurements

Real processes ran `arcade.toml` with a twentieth of its databases in one region, each node on one core. Another process took a share of each core in random
slices of 2 to 6 ms on average. The host also ran compilers. Every answer was verified. The table has the transactions without an outcome in each run.

| Load | Before | After | With a part of the changes |
|---|---|---|---|
| 9 nodes at 55,000/s for 14 s, with 55%, then 62% of each core taken | 82,156 | 0, with changes 1 and 3 | 0, without the larger turn budget too |
| 6 nodes at 26,000/s with 42% taken, so about 80% busy. A zone is killed, and repaired by snapshots | 11,100; 2,978 | 0; 0; 0 | 5,813 without change 2 |
| The same with 45% taken. A zone is cut off, and repaired from the log | 20,277 | | 0 with change 3 alone |

Only the last of the three zeros had the bound of 2,000 requests. The calls that are no longer refused wait instead: the worst second's p99 in those runs was 2.0, 1.1 and 0.8 s.
The snapshots copied 3 to 13 MiB/s in all, and none of the repairs had ended with its run. A pause of one node for 10 s caused no refusal in either version,
so the refusals after a heal were not reproduced. Neither were any with two regions.

In a virtual-time model with the SDK's throttle, a local flow used 10 to 30% of the capacity behind a log-normal delay. With a median of 20, 50 and 100 ms,
1 to 4%, 8 to 20% and 19 to 29% of its calls were refused. With change 2, that was at most 0.5%, 0.6% and 1.6%.

## What failed

| Attempt | Result |
|---|---|
| Change 2 without the bound on requests | A real overload varies too, so its limit started late. At 300,000/s on three cores, the neighbors' p99 reached 0.8 s or more in 3 of 4 runs, and one refused them. With the bound it stayed below 190 ms in 5 runs, as in the first 8 s of 3 runs without the change |
| A decay of 5 s | Up to 8% refused in the model |
| A lower bound on the window's size, or an earlier verdict that a limit is ineffective | No gain in the model |

Not built: a floor below 4 MiB/s, and a snapshot without its credit of twice the shard's writes. Without that credit, the leader would soon limit those writes.

## Limits

- After a variable delay, an overload of few, expensive requests has a queue of up to 200 ms, which returns to its usual length within 20 s.
- A leader that lacks capacity for over a second still causes refusals, as `overload_timeout` states. In the model, 62% of the offered rate for 1.5 s did.
