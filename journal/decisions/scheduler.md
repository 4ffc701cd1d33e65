# One scheduler in place of separate overload mechanisms

[docs/internals/overload.md](../../docs/internals/overload.md) describes the result. [overload-control.md](overload-control.md) has the earlier attempts.
[delay-based-credits.md](delay-based-credits.md) later replaced the credits, the window and the SDK's rule of this entry.

## Problem

Each stage had its own limit, with delay thresholds from 20 to 500 ms and count caps that admitted seconds of cold work. A database at
three times its capacity still raised the others' p99 by 128 to 347%. Its own calls waited in the SDK until their timeout of 30 s. No
deadline reached the leader, and routers recognized commits by hard-coded variant indexes, so cancellations bypassed every window.

## Choices

The rejected options in this table were judged by reasoning, and not built.

| Question | Choice | Rejected |
|---|---|---|
| When is a delay an overload? | When the backlog keeps growing while it is served | A standing delay, as in CoDel. The burst after a failover stands for seconds, and so does the queue of a bulk load |
| What is a credit? | The number of requests that replace one answered request | An absolute window, which the leader would have to divide among gateways, and each gateway among clients |
| What does a commit cost? | A database may have as many unevaluated bundles as it evaluated in the last 10 to 20 ms | Its size alone, which misses cold rows and ranges. Size still divides the event loop's turn |
| Where do reads wait? | After their read barrier, where they can still be refused | In the leader's queue. The pipeline looks idle during a barrier, so the whole backlog would pass |
| Which waiting call does an SDK send? | The oldest, until that is 250 ms old; then the newest | Always the newest, which starves callers with a fixed concurrency |

| Removed | Replaced by |
|---|---|
| The leader's request queue, and its limits of 100 and 500 ms | The fair queue and its rule |
| The pipeline's caps of 500,000 bundles, 40,960 queued bundles and 4,096 jobs | The progress limit, and the same queue for reads |
| The window per shard, two targets by a database's share, and 4,096 hashed request counters | Credits per flow, and the same queue in front of the region's window |
| Immediate refusals for a congested link or a spent allowance | Waiting in that queue |
| The SDK's growth rule and restart bursts | The credits in replies |

The region's window stays, because a queue in a socket is invisible to every scheduler. So do the memory shares, the retry budgets, the
ingress's refusal for a congested return link, and the refusal of a request older than RTT + 1 s on a limited path.

## What failed

The first four rows are from the virtual-time model in `kuroshio-routing/tests/overload.rs`, and the last two from the simulator.

| Attempt | Result | Remedy |
|---|---|---|
| The gateway's queue detected the overload again after the window had | Delays of 2.2 s: a large backlog takes long to grow by an eighth | The start of the window starts the queue's overload |
| A full window sent nothing until its excess had drained | A light database was refused meanwhile | One request per four results |
| One request per two results | Still a delay of 477 ms after 4 s, at an RTT of 300 ms | The same |
| An ineffective limit ended after 10 rounds | With few requests in flight a round lasts a whole latency, and 82% were refused for 5 s | It ends after 1 s |
| Only growth counted | With 100 ms timeouts and retries without backoff, expiry kept the backlog constant. Goodput was 1%, and the storm never ended | Expiry and a full memory share count as growth |
| The window started only above 400 ms | With cores 10 times slower than nominal, a backlog stood in the leader's connections, and a neighbor's latency stayed near 500 ms | None yet; see below |

Starting the window earlier, at refusals together with a delay above 50 ms, cut that neighbor's latency to about 130 ms when the gateways had
nominal speed. With slow gateways it refused 205 of the neighbor's 1,001 requests. With a bypass for light flows it refused none, but their p99 was
711 ms with or without the early start, so the early start was not kept. The bypass was kept: beside scans, a window that had started at 400 ms refused 130 of the neighbor's
requests. Shares must be counted before the credit check, or the neighbor is almost half of what remains.

That scenario, with one core 10 times slower than nominal and clients that ignore credits, still has a neighbor p99 of 711 ms beside commits and
456 ms beside scans, against 14 ms alone. It completes 6,200 commits/s, about half of the capacity. The simulator has no thread priorities.

A gateway whose own CPU is saturated by clients that ignore credits still delays all its clients, because they wait before the scheduler.

## Measurement

Three alternating runs on a quiet host compared `26ebd78` and `dd95f08`, each with its own SDK. The latency targets are missed;
[Performance](../../docs/performance.md#one-overloaded-database) has the other figures.

| Others' p99 beside the overload, ms (15 to 16 alone) | Before | After |
|---|---|---|
| 300,000 commits/s | 68, 70, 76 | 57, 62, 61 |
| 60,000 scans/s | 84, 66, 62 | 23, 31, 25 |

Goodput was equal. The new version was normal one second after the overload, and the old one was still draining in the third.

The first runs of `scripts/measure-overload.py` were single ones on a 32-core machine with a load average
of about 60, before the job pool existed, and without a run of the earlier version. Three nodes had two cores each. No run had a violation.

| Offered per s | Completed per s | Others' p99 alone and beside, ms | Others refused | Answered p99, ms | Latest unknown outcome, ms |
|---|---|---|---|---|---|
| 250,000 commits | 43,000 to 49,000 after the first second | 28, 103 | 0 | 416 | 2,410 |
| 60,000 scans of 100 rows | 3,000 to 6,000 | 26, 59 | 0 | 274 | 1,236 |
| 40,000 cold reads of 3 rows | 2,000 to 4,000 | 33, 47 | 0 | 401 | 1,114 |

The lower priority of CPU-bound reads is not measured. Its motive is from the simulator: 8 scan jobs on one core gave a neighbor a p99 of
468 ms, against 47 ms with one job thread.
