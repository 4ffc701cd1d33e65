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

**The share of the event loops** (`feed_share.rs`) has no proven gain yet. In `subscribers-step`, alternating runs had a hot p99 of 7,844 and 5,116 ms without it, and 5,865 and 5,169 with it.
The neighbors had 1,055 and 160 against 620 and 563. A unit test shows that it bounds deliveries to a fifth of a busy loop.

## The scenarios

Each cell is one run, and names the unanswered requests, the hot tenant's p99 and the neighbors' p99. The host's load average was 20 to 50 in the middle column and about 90 in the last.
The release's figures are the study's medians, except for `cluster-overload`, which alternated with the middle column. The last column has the leader's credits, but not the later rules for elections and transfers.

| Scenario | Limits | `a86b05b0` | The SDK's backlog alone | With credits |
|---|---|---|---|---|
| `hot-step` | 3,000; 120 | 66,618; 695; 100 | 0; **4,497; 155** | 0; 2,109; 120 |
| The same, 200 clients per region | | | 0; **6,046; 970** | 0; **3,377; 179** |
| `read-step` | 3,000; 150 | 30,111; 1,716; 166 | 0; 846; 82 | Not run |
| `pause-at-peak` | 400; 80 | 39,847; 1,644; 73 | 0; **3,451; 126** | Not run |
| `kill-at-peak` | 500; 130 | 22,416; 924; 73 | 0; **3,576; 167** | Not run |
| `frozen-leader` | 1,200; 300 | 8,036 to 15,525 unanswered | 0; **3,410**; 93 | Not run |
| `starved-leader` | 1,600; 180 | 18,239; 1,089; 125 | **11,083** (the wrong guess above); **5,935; 197** | Not run |
| `moving-hot-spot` | 600; 100 | 11,577; 790; 80 | 0; **2,050; 134** | 0; **699; 115** |
| `noisy-nodes` | 400; 300 | 0; 326; 275 | 0; **854; 324** | Not run |
| `subscribers-step` | 2,000; 200 | 37,301; 3,527; 706 | 0; **5,169; 563** | 0; **9,331; 576** |
| `cluster-overload`: completed per s; the neighbors' unanswered and p99; duplicates | 0; 1,000; 3% | 29,791; 4,257; 4,895; 42% | 33,279; 0; **2,159; 4%** | 28,550; 0; **2,314; 6%** |

Each of the four scenarios with a fault of the leader changed the leader, whose cold cache causes most of their latency.

`hot-step` through other clients ran with credits, `--rate-factor 2 --node-core-count 4`. That was a step to 2.1 times the capacity instead of 1.5, and the generators of two rows were late, so these runs do not test the limits.

| Client | Unanswered, hot and neighbors | p99 | Generator's delay, p99 |
|---|---|---|---|
| TypeScript SDK | 0, 0 | 6,671; 466 | 1,649 |
| Plain HTTP | 3,713, 28, after a change of the leader and with waits near the gateway's 10 s. Without credits: 29,269, 0 | 8,971; 913 | 80 |
| Stock Deno client | 0, 0 | 9,575; 4,097 | 1,177 |

Mixed versions ran once each on two cores, at `--rate-factor 0.4`, where the release alone left 25,679 unanswered. The release's SDK on new nodes left none, with 22% duplicates. The new SDK on the release's nodes left none, with 3%.

## What remains

1. Run all scenarios three times on a quiet host, alternating with the release, and the other clients at `--rate-factor 1.4`, also for `cluster-overload`. Then give `docs/performance.md` their table.
2. `cluster-overload`: the neighbors' busiest databases exceed an equal share, and the first 3 s overshoot. A client target of 150 ms, with a smaller initial window, gave a p99 of 1,883 against 2,314 ms and a median of 190 against 460 (with a doubled
   decrease and a slower baseline), and before credits 2,288 against 3,959 (without hedging). Those were single runs, and its cost in `hot-step` is unknown, so the target is still 300 ms.
3. `subscribers-step`: the hot leader fell from 14,000 to 2,000 to 4,000 commits/s once keys began to expire and subscribers left the window. First run it without subscribers, to separate the two.
   A page from the shard costs its read and its decoding too, on other threads, which the share does not charge. If the share still shows no gain, delete it.
4. The simulator runs the service in `scenarios/gateways.rs`, but not in its random runs, so no planted bug covers it. The SDK's backlog has only its own model.
5. A burst beyond a gateway's memory is still refused to HTTP/2 and batch clients without an SDK, and a burst at the start of an outage can still take the memory of large requests.
