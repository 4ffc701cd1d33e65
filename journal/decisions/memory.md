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

[The manual](../../docs/scale.md#small-machines) has the results. The 3 nodes ran 28b9fcb. The 108 nodes ran 3ebbc7e with the fix of 5fc6554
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
