# Memory as a bound

## Problem

`memory_mib` covered caches and requests, but not results. 2,900 concurrent scans [killed 5 of 48 nodes](../measurements/scale.md#out-of-memory).
To reproduce it we ran 6 one-loop nodes with `memory_mib = 512` on one machine, loaded 1.6 GB of 16 KiB rows, and let the
benchmark scan 300 databases at once. A script then overloaded one node over HTTP/1.1. All figures are peak resident MiB in single
runs, on a machine that other work kept busy.

| Version | Load and scans, range over the nodes | 400 clients that do not read | 400 uploads of 1.4 MB |
|---|---|---|---|
| Before | 719 to 1,190; 5 to 164 dropped messages per node | 2,014 | 2,018 |
| Results reserved, freed memory released | 443 to 531 | 449 | 601 |
| And a fixed part of 192 MiB | 412 to 435 | 392 | 507 |
| The same with 18 replicas per node, uploads reserved at once | 445 to 565 | 430 | 447 |

## The size of a result is unknown until it is read

| Option | Verdict |
|---|---|
| Reserve each read's upper bound | By arithmetic, not built: a scan of 10 entries has a bound of 660 KiB, so 10,000 of them per second at a round trip of 200 ms would reserve 1.3 GB for 20 MB of results |
| Count results on arrival, and drop the excess | What the gateway did for HTTP. It wastes the read and the transfer, and the receive buffers still hold one partial result per peer |
| Estimate from the database's recent results | Not built: the first burst is unbounded or refused, and a long poll has no usable estimate |
| **Read up to 128 KiB unreserved; beyond that answer `ResultTooLarge`, reserve the bound, and read again** | Chosen. It keeps no state, and wastes at most 3% of a full page and one round trip. An idle gateway reserves first for reads of 128 entries or more, and a busy feed tail does so too |

The replica takes the same two steps while it collects, so a refusal costs it 128 KiB of reading at most. It refuses and does not
queue, because routers would retransmit the queued reads. Its shares are per gateway and not per database: the router copies a
result into a message, where only the peer is known, and a stalled peer must not take the whole budget. Tokens have shares at
each gateway.

A commit's path got no new lock or allocation. Its outcome takes over the reservation of its request, and each reply batch adds
one release and one small allocation. We did not time that separately.

## What else we found

- **`tonic` keeps a stream's encoding buffer at the size of its largest message**, until the stream ends. Every SDK connection that
  had once scanned held 4 MiB or more. Calls with large replies now encode their own messages. Its decoding buffer behaves alike, and
  is left as a documented limit.
- **A restart loaded the whole retained log**, which could be gigabytes per shard while a member catches up. Applied entries are now
  reduced to their term and size during the replay. Reading them again through the log's reader would have read the log once per shard.
- **The limits of a replica were constants** of 16 to 64 MiB, whatever the number of replicas. They now divide one share.
- **Uploads filled the budget with partial bodies.** A body of known length is now reserved before its first byte. Waiting for that
  reservation was rejected, because HTTP/2 would buffer the bodies meanwhile.
- **An idle TLS connection takes 18 KiB**, so the old limit of 100,000 meant 1.8 GB.

## The allocator

[One arena](#one-arena-for-all-threads) has replaced this design.

`heaptrack`, on a build with the system allocator, gave a peak of 276 MiB of live heap in the run in which mimalloc's nodes had 450 to 480
MiB resident: 132 MiB of memtables, 70 MiB of values in the row cache and in flight, 20 MiB of write batches and 8 MiB of parity tables.
No unaccounted consumer was hiding there. The difference is the program (30 MiB), pages that belong to threads, and huge pages.

| Option | Result |
|---|---|
| Never purge, as before | The resident size is the sum of the peaks of all size classes |
| Always purge | Rejected [earlier](event-coalescing.md): a huge page fault stalls a thread for 5 ms |
| No transparent huge pages | 451 to 480 MiB against 472 to 531. Not taken for 30 MiB |
| **Purge only above 75% of `memory_mib`** | Chosen. A purge delay of -1 makes `mi_collect` do nothing, so the delay is 20 days |

What remains does not shrink with the setting, so 192 MiB come off the top, and the minimum rose from 128 to 512 MiB. With 18 replicas
a node of that size still peaks 10% above it, because each replica needs room for the largest entry.

## On small machines

[The manual](../measurements/earlier-scale.md#small-machines) has the results. The 3 nodes ran 28b9fcb. The 108 nodes ran 3ebbc7e with the fix of 5fc6554
until their restart, and then 5fc6554 with the fix of 9fb8c30. Six nodes on one machine had shown none of the following.

**The first cluster stalled within a minute.** Two leaders stepped down after a slow write, and their shards never elected another. Each of 108
gateways asked the members who leads every 10 ms, and one member had sent 2.9 million messages after 4 minutes. Its memory grew by up to 12 MB/s,
to 2 GiB, while every accounted figure stayed small. We first suspected the disk. Samples of the heap showed encoded catalog requests, which
points to the shard's unbounded inbox: each query also put an input there, and the task took only 256 per turn. The requests came from
the nodes' reconciliation of 10,870 databases that were still being created. We changed three things at once: queries back off after 500 ms,
the task takes its whole backlog, and a node reconciles 250 databases at a time. The next cluster started with 23,000 creations and 29
step-downs, and did not stall. Only the backoff has a test of its own.

**Creating 12,000 more databases under load made the catalog unavailable for 6 minutes.** 102 nodes lost the relay and asked the
catalog's leader for full pages. It could not send them all within the timeout of 5 s, so each was requested again. Memory held (46 MiB of results
in the send queues), but nothing arrived in time, and the controller on the same node starved. A node now asks for 2 events after a failure, and doubles from
there. The message of 9fb8c30 says that the catalog never recovered, which is wrong: the logs later showed that it did, 40 s before the restart and
without the fix. 3,474 later creations passed with it, but 12,000 were not repeated, so its gain is unproven.

**The preload failed twice, at 83 and at 158 GB.** One VM gave its node 17% of a vCPU. Its shards collected the whole window, and some bundle was then
refused for 180 s; the SDK's throttle serves the newest call first in a lasting overload. One group of bundles per database did not
prevent that. A window of 6 to 8 MiB per client, with repeated attempts, loaded the rest. A failed load loses its history, so those rows were not verified;
we also stopped one load of 51 GB by mistake during its final scan.

**A snapshot's sender grew by up to 460 MiB in its last 20 s,** and shrank again at once. The feed is the last table of a snapshot. Its blocks of 256 KiB evict blocks
of 16 KiB all over the heap, so the cache's size stays constant while its old pages cannot be freed. With snapshots and feed scans outside the cache, two
senders with `memory_mib = 1500` on one machine grew by 8 and 1 MiB, against 219 and 166 before (one run each). Any other change of the
cache's block sizes can have this effect in part, and the 13% of slack is all that covers it.

## One arena for all threads

`scripts/measure-memory.py` took nodes of 26ebd78 with `memory_mib = 512` to 822 MiB with cold scans, and to 1,220 with feed readers.
With 2400, an HTTP load reached 2,628. We expected memtables and uncounted buffers. But at a peak of 963 MiB the gauges added up to 130,
and the memory stayed resident after the load.

mimalloc gives each thread its own pages per size, of up to 4 MiB, and `mi_collect` releases only those of its caller. A node under scans has
about 70 threads. The earlier comparison with `heaptrack` had shown this difference, but we had taken it for a constant.
One program with preloaded allocators, one run each, gave these peaks for a load of 200 MB, scans, and tiny rows over HTTP:

| Allocator | MiB |
|---|---|
| mimalloc, purged above 75% | 692 |
| Without its pages of 4 MiB; without huge pages; without both | 476; 481; 418 |
| jemalloc with 2 arenas and its default purging | 332 |
| **jemalloc with 1 arena and huge pages, never purged** | 340 |

We expected one arena's locks to cost CPU, but it was cheaper. Three alternating runs of 8 s on an otherwise idle 8-vCPU VM, without LTO,
with 0.6 to 6.7 s of steal time each:

| Workload | Allocator | Server µs each | Commit p99, ms | Highest peak, MiB |
|---|---|---|---|---|
| `purchase.toml` at 120,000/s, 3 nodes of 2 cores | mimalloc | 26.6, 27.5, 27.4 | 32, 29, 26 | 1,543 |
| | 1 arena | 26.2, 26.2, 25.7 | 24, 24, 18 | 1,088 |
| | 4 arenas | 26.4, 26.0, 26.3 | 29, 23, 27 | 1,338 |
| The same at 250,000/s, 1 node with 4 loops | mimalloc | 12.9, 13.1, 13.4 | 45, 33, 39 | 1,476 |
| | 1 arena | 12.2, 12.3, 12.6 | 29, 46, 54 | 1,200 |
| `arcade.toml` at 12,000/s, a tenth of the databases, 6 nodes of 1 core; latency minus the RTT | mimalloc | 234, 224, 231 | 25, 24, 27 | 734 |
| | 1 arena | 222, 206, 227 | 23, 23, 25 | 296 |

Bulk loads of 1 KB rows for 5 s with `memory_mib = 2400` did not change: 137, 164 and 164 MB/s against 154, 157 and 161 over HTTP, and
108, 99 and 107 against 105, 126 and 105 through the SDK. CPU was not compared with more than 4 loops. The purge above 75% remains for fragmentation.

### Many replicas

With 19 replicas, a node of 512 MiB still reached 584. jemalloc's heap profile showed 89 MiB of memtables against a budget of 27, and about 105 in
the history's tail and in write batches. Each replica's write holds four copies of an entry, and all of them pass the store's limits together.

| Change | HTTP load of 64 KiB values | Repair under load: sources | Its recipient | That HTTP load, MB/s |
|---|---|---|---|---|
| 26ebd78 | 1,211 | 1,515 | 1,117 | 85 |
| One arena | 528, 582 | 613, 533 | 677, 723 | 94, 90 |
| 4 applies at a time; a source's view retains only its own shard's tail | 460, 483 | 462, 455 | 525, 583 | 69, 75 |
| 4 applies and 4 snapshot jobs, without that view | 465, 474, 468 | 498, 467, 537 | 469, 482, 466 | 69, 68, 66 |
| **All three** | 474, 475 | 475, 471 | 188, 212 | 49, 54 |

The last row is a later build with further changes. Its repair took 68 s in place of about 30, and we did not isolate that or its lower rate.
The limit costs such a node about a quarter of its rate in loads of 5 s. It does not bind while the replicas fit their share of `memory_mib`.
We did not try RocksDB's stall at the memtables' budget, because it would make leaders step down and leave the write batches unbounded.

The gateway still polls its budget every 2 ms while a large read waits. A notification would put work on every commit's release, and
the polling was no cause of any peak.

## Shares and peaks at `230ec7ec`

### Memory

`memory_mib` bounds the resident memory of the process; the [measured peaks](#shares-and-peaks-at-230ec7ec) follow. The first
192 MiB are for the program, its threads and its I/O buffers. The rest is divided as follows.

| Share | Use | When it is full |
|---|---|---|
| 25% | The state store's block cache, indexes, filters and memtables, and the tail of the history | Evicts or flushes |
| 14% | The leaders' cached rows and request ids. [Read replicas](../../docs/internals/read-replicas.md) may take seven eighths | Evicts; a read replica ends |
| 7% | The leaders' requests in flight and speculative overlay; at least 64 MiB. The chunks of moves get a quarter of it | `overloaded`; moves wait |
| 4% | Read results that replicas collect or have not sent; at least 32 MiB | `overloaded` |
| 10% | Log entries, applies and queued requests, divided among the node's replicas, with more for cached entries where the log grows fastest; at least 8 MiB each | Replication waits |
| 8% | The gateway's requests, and the results that it expects or has not sent | A large read waits up to 1 s; then `overloaded` |
| 4% | Unsent pages of event streams, watches and feed relays; at least 24 MiB | Pages shrink; then streams wait, and new ones get `overloaded` |
| 2% | Feed events that subscribers share; at least 16 MiB | Subscribers read from the shard |
| 4% | Open requests, at 5 KiB each plus their headers, their unread input and their other unsent replies; at least 32 MiB. Those without a known token share another 4 MiB | `overloaded`, except for one small request per connection |
| 4% | The same for event streams, watches and feed polls; at least 32 MiB | The same, from nine tenths of it, or from three quarters for an `Exchange` stream with 1,024 polls |
| 5% | The router's pending requests. A database, and the silent shards of a region together, hold at most twice what is free | `overloaded`; `unavailable` for a shard that has been silent for 500 ms |
| 5% | Send queues to other nodes; at least 32 MiB | Messages are dropped, and sent again |
| 7% | Client connections, at 24 KiB each: 6,600 with `memory_mib = 2400`, 11,600 with 4096 | [The oldest unprotected one is closed](../../docs/concepts/limits.md) |
| 1% | The catalog, links and fragmentation | |

- A read result above 1 MiB, or a feed page above 128 KiB, is collected only after the gateway has reserved memory for it.
  While the gateway is busy, or for a read of fewer than 128 entries, that takes a second round trip. The reservation follows from the first entries.
- Large results and large bodies leave a quarter of their share to small ones. A token, or at a replica a gateway, holds at
  most twice what is still free.
- A request counts with its decoded size: about 150 bytes for each mutation, and twice that in KV Connect. A bulk creation counts as an open
  request, with 2 KiB for each of its first 10,000 databases.
- An HTTP/2 connection keeps 1 KiB of that share for each stream of its peak. Where the unused parts exceed a quarter of the share, a connection gets
  a GOAWAY after 5 s without a request, or else after 15 s, and its Deno KV watches reconnect. One with an event stream or a gRPC stream stays.
- Silence is measured per shard and [request class](../../docs/internals/overload.md#the-scheduler). Requests to a region's silent shards leave about a
  thirtieth of the gateway's requests and of its open requests to small ones of the same token. After 10 s of silence, those of all
  regions together hold at most a third. Their excess is `unavailable`. KV Connect retries it only for a write that was admitted before.
- At the limit of connections, an HTTP/1.1 connection beyond its token's share that has replaced an unanswered call gets `unavailable`
  for silent shards, until most unprotected connections are idle.
- The large outcome of a commit waits for room among the unsent replies until the request times out. In batches, the waiting commits
  hold at most an eighth of the gateway's requests. Further ones get `unavailable`.
- An incomplete request head above 8 KiB counts as an open request of the connection's previous token, or of none. If that share is
  full, the connection closes.
- A node runs one apply and one job of a snapshot at a time for each 20 MiB of the store's share: 4 with `memory_mib = 512`, 28 with 2400.
- Any thread reuses what another has freed. Freed memory stays resident, because faulting it in again stalls threads.
  Above 75% of `memory_mib` the node returns it to the operating system every 100 ms.

The bound is kept by admission, not enforced by the kernel, and these are outside it:

- Socket buffers and the page cache. The page cache speeds up cold reads, so leave it a third of the machine.
- Replicas beyond their share. A node of 512 MiB has a share for 4. With 19 it peaked at 475 during a repair under a bulk load.
- The part of a single result that exceeds half of its share. A read can return 80 MiB.
- Buffers above 24 KiB that a connection keeps: up to about 200 KiB after large uploads or heads.

### Measured peaks

`scripts/measure-memory.py` prints the kernel's peak during each load. Three nodes and their clients shared one VM with 8 vCPUs.
Each figure is the highest node's, in MiB, over single runs with values of 8 bytes to 64 KiB in 1 to 300 databases.

| Load | `memory_mib = 512`, 1 event loop | 512, 8 loops | 2400, 1 or 2 loops |
|---|---|---|---|
| Bulk load through the SDK | 348 | 394 | 1,575 |
| Cold reads and scans | 364 | 387 | 1,582 |
| Bulk load on 192 HTTP connections that ignore refusals | 357 | 382 | 1,693 |
| 192 readers of old feed events | 357 | 383 | 1,693 |
| Three concurrent restores | 392 | 388 | 1,116 |
| The HTTP load, while a node is paused for 8 s and catches up | 407 | 396 | 1,775 |
| The same with a restart | 394 | 390 | 1,764 |
| The same with an empty disk | 400 | 397 | 1,800 |

With 512 MiB and 2 loops, the peak was 405 with 900 connections per node, and 407 when the three nodes shared a disk of 90 MiB/s.
