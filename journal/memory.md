# Memory as a bound

## Problem

`memory_mib` covered caches and requests, but not results. 2,900 concurrent scans [killed 5 of 48 nodes](scale.md#out-of-memory).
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

[The manual](../docs/scale.md#small-machines) has the results. The 3 nodes ran 28b9fcb. The 108 nodes ran 3ebbc7e with the fix of 5fc6554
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
