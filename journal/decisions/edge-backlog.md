# The backlog waits at the edge

All figures are model-run, on a 32-core host that other work shared. `scripts/measure-overload.py` has the set-up: two regions of three one-core nodes.
The capacity varied by about 30% between runs. A p99 is that of answered requests, in ms above the RTT.

## The problem

A study of `a86b05b0` found refusals in 20 of 24 runs of eight transient scenarios, of up to 28%. In 15 runs, all 553,885 unanswered calls were ended by one rule of the SDK's throttle:
after 700 ms of growth, it dropped whatever had waited for 40 ms. 92% of them had no refusal from any node, had waited 165 ms on average, and had 30 s left.
With many overloaded databases the error was the opposite. No throttle started, the median latency was 10 s for every tenant, and attempt timeouts made 341,000 duplicates of 600,000 transactions.

## Options

The first five are from that study, with one run each unless it says otherwise.

| Option | Result |
|---|---|
| First in, first out in the old throttle (4 lines) | Nothing unanswered in four scenarios, at a p99 of 1.7 to 3.8 s. No effect on an overload of many databases |
| No window | `hot-step`: 412,000 retransmissions, neighbors 2.1 s |
| A fixed window of 4,096 per flow and gateway | Neighbors 2.0 s, against 0.3 s with a delay window. Sockets are not fair |
| A delay window in the gateway alone | Neighbors 1.0 s. It misses the queue of the client's stream |
| **A delay window per flow, and one per client, in the SDK** | Nothing unanswered in 24 of 24 runs. At twice the cluster's capacity, 26,300/s against 16,600/s, but the neighbors' p99 stayed at 4.7 s |
| A second window in the gateway, for clients without an SDK | Not built. The router's fair queue and the leader's credits already are that queue and window |

Both SDKs have the same rules, in `backlog/`. They replace the throttles with their growth rules, last in, first out, probes, and `credit_count`.

## What the spike lacked

| Fault | Change | Effect of that change |
|---|---|---|
| A move to a region 300 ms away looked like a queue, and the window collapsed | A latency that stays constant while the load doubles or halves becomes the baseline | In the model of `backlog_tests.rs`, the longest latency fell from 4.3 s to below 0.6 s. A baseline that merely rose within 5 s gave the 4.3 s |
| The calls to a failed region filled the client's window | An overdue call leaves that window, a stalled flow keeps 16 calls in flight, and a flow without delay passes it | In the model, a healthy flow waits below 100 ms. With priority in the queue of turns alone, it waited 467 ms |
| With a fixed 1 s for "overdue", an overload escaped the window | Twice the 95th percentile of the latency | `cluster-overload`: timeouts after sending fell from about 100,000 to 6,500, and unanswered neighbors from 1,506 to 20 (one run each) |
| A round of 2,000 flows took 550 ms, and prompt answers of idle nodes outweighed late ones | A flow saves up to 16 unused turns. The client's window has no slow start | The neighbors' p99 fell from 3,959 to 2,159 ms, and none was unanswered (one run each, both changes together) |
| Calls that a quota refuses would block their flow | Only a refusal as `overloaded` keeps its permit | By reasoning; a test covers it |

**A wrong guess.** The first version refused a new call once a backlog was 5 s old and its mean rate predicted a wait above 10 s. In `starved-leader` it refused 11,083 calls, although no call waited for over 6 s:
the rate of a fault predicts nothing about the time after it. The prediction now needs a backlog as old as the wait that it predicts, and the default wait is the whole `total_timeout`.
The cost is that the backlog of a lasting overload is up to 29 s long, and takes as long to drain. `overload_timeout` lowers it.

## Hedging

`stopped-gateway` pauses a gateway for 250 ms and for 2 s. The routers hedged in all runs.

| SDK's hedging | Hot tenant's p99 | Neighbors' p99 | Duplicates in `noisy-nodes` |
|---|---|---|---|
| On (two runs) | 204, 200 | **21, 27** | 14% (one run) |
| Off (two runs) | 262, 255 | 128, 122 | 5% (one run) |

It stays, for that gain. A flow with a backlog is not hedged.

## Feeds and maintenance

| Fault | Change | Before | After |
|---|---|---|---|
| 150 filtered streams resume before 60,000 commits | They share the pages of the backlog from the first one on, and an index of each page finds their keys | 850 MB between nodes, 12.2 s of CPU, 5.0 s | 17 MB, 0.2 s, 0.2 s. With 600 streams: 18 MB, 0.4 s, 0.3 s (one run each, 3 cores) |
| 200,000 keys expire together in 20,000 databases | A turn starts fewer runs while databases wait for a visit, but at least 4 | Slowest commit of others: 233, 201 ms | 93, 41 ms, with 10% more CPU. The removal ended at the same time |
| A commit's fetch waited behind feed pages, which took 56% of the leader's core | A job queue of their own, four threads per loop, and one CPU account for all feeds | The study's spike left 27,329 unanswered without the first, and none with it | |

An earlier attempt only let filtered streams use shared pages after their first one. It moved 389 to 798 MB, because the first page was private and the streams drifted apart while each tested every event.

