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
[Performance](../measurements/earlier-performance.md#one-overloaded-database) has the other figures.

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

## Rules and parameters at `230ec7ec`

### The scheduler

The header of a request names its database, its class and its remaining time. The classes are commits, cancellations, strong reads
with lookups, eventual reads, feed polls, and control operations. The requests of one class to one database are a *flow*.
Requests wait in queues of one type, from `kuroshio-scheduler`, with these rules:

| Rule | Detail |
|---|---|
| Flows take turns | By deficit round robin on their cost, so only a flow above its share waits for long |
| An overload is a growing backlog | It starts after three intervals of 150 ms in which requests were served late and the backlog exceeded its maximum by an eighth, or at a leader after two and a wait of 500 ms. It ends 1 s after the last late request |
| An overload refuses late requests | Those that have waited for 30 ms. Control operations are exempt, and so is everything that has a sequence number |
| Expired requests are dropped | With the reason `timeout`, also while the lookup of a request id or a feed read waits for a job. The remaining time is the gateway's 10 s, or less if a gRPC batch has `timeout_ms` |

The backlog after a failover shrinks, that of callers with a fixed concurrency is constant, and a stalled queue serves nothing. None of
them is an overload. The price is that requests wait for up to about 500 ms at the start of a real one.

A gateway's backlog includes its requests in flight. If that backlog is not growing, or gets no answers, a request that the leader
refuses returns to the gateway's queue, and is sent up to 8 times in all. If the leader or an ingress has no memory to queue it, the gateway
holds it until its deadline or an overload. A gateway starts no overload before requests wait for 250 ms, and a stall of about 300 ms ends one.
Stalls less than 500 ms apart show a slow leader, so from the third on they end none.
Callers that join an overload are refused even if their concurrency is bounded. The refusal of bounded callers whose number grows for half a second, to beyond that wait, is a [known issue](../../docs/operating/known-issues.md).

| Queue | A request waits while |
|---|---|
| Gateway, per flow | The flow's [window](../../docs/internals/overload.md#credits) has no credit |
| Gateway, per home region | The region's window has none, or the [link](../../docs/internals/network.md) is full |
| Leader, per shard | The event loop's turn has accepted about 1 ms of requests, estimated from their size. It accepts less after a turn of over 100 ms |
| The same, for a commit | Its database has as many unevaluated bundles as it evaluated in the last 10 to 20 ms, plus 256. Or its fetches have had no result for 10 ms. Or 8 MiB of its batches wait for a log that is making progress |
| Reads, per database | The database has used its turn, counted in rows, or has 16 jobs of reads, of which 8 run. Reads without a range share a job, up to about 32 keys |
| Job pool, per node | All threads are busy, or the [disk reads in flight](../../docs/internals/storage.md#cold-reads) are at their limit. The cost is the number of keys or the measured duration, and no job is refused. A read queues again after each 8 MiB of rows, until its deadline. On a follower, a database has 8 threads of each priority for ranges, and 16 such long reads; the leader gets the others |

The reads of a database that use more than a quarter of a core in jobs run on threads of a lower priority. Its 8 jobs together then
have the weight of one event loop. Its fetches do not wait behind them.

Refusals have the lowest priority, so that their retries cannot displace admitted requests. A gateway sends 8 responses with the status 429 or 503,
or their gRPC equivalents, per pass over its run queue, and accepts one connection per pass while more wait. Only a node without spare CPU time delays them
noticeably, at most until the request's 10 s have passed.

### Credits

Sockets, links and event loops also queue requests, where no scheduler sees them. A gateway's *window* therefore measures the queue delay:
the lowest latency in 25 to 100 ms, minus its baseline. If that keeps rising beyond the start delay, each further request needs a credit.
A result returns none, one or two, so that the delay stays below the target. The backlog then forms at the gateway, or in the SDK.

| Window | Start delay | Target |
|---|---|---|
| A flow that has 32 pending requests and a quarter of its router's, or that a leader has refused | The larger of 50 ms and 3 baselines, or that refusal | About 30 ms + RTT / 6 |
| All flows to one home region | 400 ms | 60 ms |

While a leader answers requests after their deadline, each timeout of that flow counts as a refusal.
A delay that does not fall with the window is no queue, and becomes part of the baseline. The limit ends after 1 to 2 s below the target,
or when the answers of a second fall below a quarter of their peak without a refusal, as they do behind a disk with a variable latency.
Until then, each reply on the gRPC stream and the HTTP batch route has a `credit_count`: the number of requests of that flow that the
client may send to that gateway in its place.

### In the SDKs

From the first `credit_count` of 0, a call of that flow waits for a credit, so the excess costs the cluster nothing. One call per 10 ms
needs none. A call that a node has refused waits there too.

| The client's backlog | Result |
|---|---|
| Shrinks, is constant, or gets only timeouts or no reply | Calls complete in order, within `total_timeout` |
| Grows steeply | The newest call goes first |
| Has grown for `overload_timeout` (700 ms), and needs as long to drain; or has got only `overloaded` replies for that time | Calls that wait for 40 ms end as `overloaded`, until the growth has stopped for that time |

### Other bounds

| Bound | Protects | Page |
|---|---|---|
| Shares of `memory_mib` | Memory. A database or token may hold twice what is still free, and is then refused as `overloaded`. At a gateway, one database leaves about a twentieth of the memory to small requests of the same token, and a region's silent shards a thirtieth | [Configuration](../../docs/reference/configuration.md#memory) |
| Retry budgets | The cluster, from copies of late requests | [Rust SDK](../../docs/guides/retries.md) |
| Congestion control | The links between regions | [Network](../../docs/internals/network.md) |
| Append window, withheld acknowledgments | Followers | [Replication](../../docs/internals/replication.md) |

### Limits

The requests that were sent before the first credit arrived, up to 500 ms of them, are answered late. A node whose
CPU is saturated delays all its databases, and clients that ignore credits can saturate a gateway with requests that it only refuses.
`scripts/measure-overload.py` measures one overloaded database beside others.

A backlog beyond the [gateway's own memory](../../docs/reference/configuration.md#memory) is refused, also after a burst or a failover. The SDKs retry those calls until the overload timeout. This is a [known issue](../../docs/operating/known-issues.md).

Between two polls of the sockets, one token decodes at most 64 KiB of request bodies per event loop, or one larger body. Its other bodies wait.
Bodies of up to 1 KiB do not count. The messages of a gRPC `Exchange` stream count at any size, with at least 64 bytes per call.
A stream ends with `overloaded` if its waiting input exceeds the token's share of [open requests](../../docs/reference/configuration.md#memory).

Two requests hold an event loop for longer than a turn: a bundle that removes 10,000 keys for 6 to 40 ms, and the creation of 10,000
databases for about 50 ms. Smaller requests delay the node's other databases less.

[Monitoring](../../docs/operating/monitoring.md) lists the counters of refusals, and the [runbook](../../docs/operating/runbook.md#high-latency-or-overload) the remedies.
