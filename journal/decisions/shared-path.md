# Where the neighbors of an overloaded database wait

## Problem

With [delay-based credits](delay-based-credits.md), the other databases' p99 still rose from 15 ms to 80 to 120 ms beside commits, and to 34 to
81 ms beside scans. The target is +25%, with 90% of the goodput. **Beside commits it is still missed.**

Unless stated, figures are single runs of 5 s on 8-vCPU VMs, with three nodes of two cores, an 8 ms disk and 0 to 5 s of steal time. Some runs
kept the data in memory, to exclude the disk that the nodes share. Identical runs differ by up to a factor of two, so small gains prove nothing.

## The stages

Temporary timestamps followed one request in eight. Each node had two event loops. Times are p50 / p99 in ms.

| Stage | Overloaded database | Same shard | Other shards |
|---|---|---|---|
| Gateway's router to the leader's inbox | 0.2 / 53 | 0.6 / 8.8 | 0.1 / 3.7 |
| Inbox | 0.9 / 8.7 | 0.4 / 7.1 | 0 / 0.8 |
| Fair queue | 1.3 / 31 | 0 / 0.4 | 0 / 0 |
| Evaluation to the output gate | 27 / 72 | **25 / 70** | 14 / 31 |
| Output task | 0.9 / 32 | 0.8 / 25 | 0 / 0 |
| Back to the gateway's router | 1.0 / 11 | 1.4 / 11 | 0.2 / 8.8 |

The neighbors' generator had a p99 delay of 0.7 ms. The queue that the credits permit stood behind the fair queue, where all databases are in
one order. The leader used 190% of a core, and its runtime threads waited for one 1.4 times as long as they ran. The shard's dedicated thread
admitted work faster than the event loops could send it.

## Rounds

| Change | Others' p99 before and after, ms | Thousands per s before and after | Decision |
|---|---|---|---|
| One event loop, the default on two cores. The script had forced two | 84, 80, 94 and 39, 34, 33 | 135, 145, 170 and 143, 122, 147 | The script keeps the default |
| No dedicated thread with two event loops | 92, 126, 46 and 37, 40, 41 | 164, 120, 195 and 148, 163, 141 | Taken |
| The same beside scans, on two different VMs | 36 and 17 | 23 and 17 | |
| In addition, no encoding jobs, and a socket poll after each task | 44 and 101 | 162 and 189 | Rejected |
| Apply and flush at nice +10 or +19 | 30 to 43 before; above 120 in 3 of 5 runs | | Rejected. An event loop stopped for 170 to 300 ms, probably at a lock of such a thread |
| A window at the leader, with a dedicated thread | 79, 102 and 45, 32 | 175, 119 and 106, 134 | See below |
| Turns of 0.4 and 0.2 ms in place of 1 ms, with that window and one loop | 97 and 53, 32 | 135 and 154, 123 | See below |
| A busy gRPC stream lets the runtime poll its sockets | 30 and 25 | 195 and 227 | See below |

## A window at the leader: rejected

Commit `6c09cdc` has the code, and the next one removes it.
A gateway marked the requests of a flow that it limited. While other databases of the shard committed, the leader bounded that database's
uncommitted bundles, so that the time from evaluation to commit stayed 2.5 ms or 20% above its unloaded value. Its turns were a third as long,
and the stream change was included. In a model with a FIFO path, this met both targets. On the 8-vCPU VMs it gave 25 to 26 ms against 17 alone.

A 32-core VM had an unrestricted generator. The table omits five of twelve runs, which had 67 to 128 s of steal time.

| Nodes and offered commits/s | Version | Others' p99 alone and beside, ms | Thousands per s |
|---|---|---|---|
| Two cores, 600,000 | `26ebd78` | 16 and 68, 70 | 143, 122 |
| | With the window | 17 and 21, 23 | 86, 111 |
| Four cores, 900,000 | Current, without the window | 13 and 44, 61 | 289, 271 |
| | With the window | 13 and 25 | 168 |

It cost 25 to 40% of the goodput, and still missed the latency target. The model was wrong: the latency of the real path rises long before it
saturates. Beside 60,000 commits/s, a third of the capacity, the others' p99 was already 21 ms against 15, mostly from slower syncs.
A window with a target of about 10 ms might keep the goodput and part of the gain on four cores. That was not measured.

## Clients that ignore credits

One database got HTTP batches of 100 counts of 900 keys, each on a new connection to its leader's node, in two runs per rate. At 30,000 calls/s
it answered 6,100 and 6,800/s, and at 60,000/s it answered 5,200 and 5,000/s. That makes about 11 µs per refusal and 250 µs per answer.
The slowest batch took 0.9 s at the lower rate, and 1.7 and 2.0 s at the higher one. Single HTTP requests were not measured.

## A planted bug

A window that stays closed once refusals have emptied it failed none of 1,000 seeds, probably because their overloads last at most 500 ms.
A request that keeps its permit after an error fails 246 of 250, through the router's assertion on the number of permits.
