# Large values beside small commits

## Problem

On 27 nodes of one host, purchases had a p99 of 461 to 1,400 ms above the RTT while other databases stored documents of 2 to 64 KB. The cause was unknown.
The target is +25% while the documents use half of the disk's bandwidth.

Unless stated otherwise, figures are the p99 of remote purchases minus the RTT in ms, from single runs of `scripts/measure-large-values.py --regions 3 --rate 4333`:
nine nodes and the load on one 8-vCPU VM, at the same rate per node. Four VMs were used, and their speed varied by the minute.

## Isolation

A local commit omits the WAN, and a strong read omits the disk, so the four latencies of the small tenant separate the stages.

| Disk | Remote commit | Local commit | Remote read | Local read |
|---|---|---|---|---|
| About 2 GB/s, without documents | 19.8 | 18.4 | 8.6 | 3.5 |
| In memory | 20.4 | 18.6 | 11.9 | 8.1 |
| About 2 GB/s | 21.1 | 19.7 | 10.3 | 7.7 |
| Capped at 250 MiB/s | **136** | **136** | 9.4 | 6.8 |

We expected a part of it in the SDK's stream, the datagram queue, the congestion window, the regional connection or the packing of entries. All of them together
cost a commit 1 to 4 ms. Applies took 5 ms per second and node, so there was no memtable stall either.

The device wrote 47 to 278 MiB in one second, and the p99 of a second was either 22 or 90 to 190. The bandwidth was sufficient, but flushes, history seals
and the zero-fill of log segments ran at the disk's full speed, and the replicas of a shard reach those thresholds together.

| Bytes per document byte and replica | Log records | History | Flush | Compaction | Device |
|---|---|---|---|---|---|
| Previous release, first minute | 1.12 | In the flush | 1.80 to 1.87 | 0 | 3.7 to 3.8 |
| Current, first minute | 1.12 | 1.06 to 1.13 | 0.87 to 0.94 | 0 | 4.1 |
| Four minutes, without blob files | 1.12 | 1.17 | 1.03 | 1.21 | 5.14 |
| Four minutes, with them | 1.12 | 1.20 | 1.02 | 0.37 | 4.38 |

The purchases' bytes are included. The device also writes the zero-fill, and the partial pages of each sync. The long runs had three times the keys, `memory_mib = 1024` and
a retention of 40 s.

## Round 1: pacing, 136 to 23.0

| Option | Result |
|---|---|
| `bytes_per_sync`, and a sync per 2 MiB of a segment | They existed. They bound the dirty pages, not the rate |
| A fixed rate limit | Not built. No default fits every disk and load |
| RocksDB's auto-tuned limiter | Not built. It needs a maximum, and covers neither the history nor the log |
| Feedback from the sync time | Not built. A capped disk is fast until its budget ends, so each probe would delay commits, and 1% of them set the p99 |
| Twice the rate of the input | Chosen. Factors other than 2 were not tried |

After the preload, the device wrote 101 to 216 MiB in every second. Compaction can need far more than twice its input, so the rate also follows twice the
writer's own mean, and doubles with the backlog. A flush now takes seconds, so callers that wait for one use the unpaced `flush_writes`.

## Round 2: blob files, 32.1 to 22.9 over four minutes

With compaction running, the mean was 180 MiB/s, and the disk was saturated for up to 9 s at a time. With blob files it was 153. That build also had the changes of rounds 3 and 4.

The store alone, with 1 GiB of rows, 48 MiB of memory and 2 GiB of uniform overwrites. Each cell is without / with blob files; the two ran at the same time.

| Value | Bytes written per byte | Peak space | Cold get, µs | Cold scan of 20, µs | Cold bulk scan, MB/s |
|---|---|---|---|---|---|
| 2 KiB | 6.2 / 1.8 | 1.24 / 1.70 | 127 / 226 | 845 / 1,613 | 346 / 39 |
| 4 KiB | 6.1 / 1.6 | 1.24 / 1.67 | 162 / 560 | 1,327 / 2,822 | 321 / 32 |
| 8 KiB | 6.0 / 1.6 | 1.23 / 1.66 | 188 / 497 | 1,218 / 3,135 | 584 / 44 |
| 32 KiB | 6.1 / 1.6 | 1.21 / 1.60 | 245 / 862 | 2,433 / 4,505 | 777 / 124 |

We expected a size at which the trade-off turns, and there is none: a quarter of the writes costs about twice the time of a cold scan everywhere. So the threshold is one
page. That leaves 97% of these documents' bytes in blobs, and the rows of scan-heavy titles, up to 3 KB, in tables. Why a cold get is also slower was not isolated.

The bulk scan would have slowed repairs tenfold. Reading 256 KiB ahead in each blob file raised it from 57 to 234 MB/s at 4 KiB, and from 225 to 338 at 32 KiB, on another VM.

Two parts of RocksDB were rejected after reading their source:

- Its garbage collection moves the blobs of the oldest quarter of the files in every compaction, even without garbage. We request it by cost and benefit.
- Its size of a range prorates all blobs by table bytes, so a database of documents would look empty, to placement and after its deletion.
  Each table file now records one key per 256 KiB of its blobs.

## Round 3: CPU

At three times the documents on the fast disk, the VM had 2 of 8 cores idle, reads were as late as commits, and the p99 of one build varied from 30 to 67. The largest symbol was the
allocation of page cache for history segments, with 4.9% of all samples. Evicting a segment while it is written reduced that to 0.8%, with no effect on the p99 that the noise would show
(57 and 33, against 50 and 30). The rest of the profile is flat. Later runs gave 32 and 22 with all changes, and 33 and 29 with none.

## Round 4: links

Requests and results of up to 2 KiB now have a queue ahead of the larger ones.

| From each node to each region | One queue | Two queues |
|---|---|---|
| 40 Mbit/s | 42 | 46, with 0.65 cores of steal |
| 16 Mbit/s, saturated | 1,908 small transactions unanswered | 382 |

Below saturation there is no gain: the sender has measured no bottleneck, so a document waits in the router's queue, where nothing overtakes it. That would need
pacing at an estimated path rate. At saturation the gateway's queue holds small requests too while the link is full. Both remain.

## Other workloads

| Workload | Before | After |
|---|---|---|
| Not tuned to: scans, queues, TTLs, deletes and subscribers on values of 4 to 64 KiB, capped disk | 107, 110 (previous release) | 21.9; 29.4 with 0.56 cores of steal |
| 27 nodes at 13,000/s on 32 cores and a fast disk, 20 s | 32.2, 30.0, 36.0 (previous release) | 23.0, 22.8, 24.0 |
| `arcade.toml`, 40,000/s on three 2-core nodes: CPU µs / local p99 | 109 / 16, 111 / 14, 110 / 18 | 110 / 11, 111 / 15, 112 / 20 |
| `purchase.toml`, 60,000/s on the same, pacing alone | 52 / 56, 52 / 110, 53 / 197 | 51 / 78, 52 / 63, 52 / 92 |

## What remains

- The p99 of 461 to 1,400 ms was not reproduced; the previous release's worst here was 164. That workload may saturate its disk, which pacing cannot remedy.
- A value is still written three times: to the log, the feed and the rows.
- Background reads are not paced.
- The simulator has its own store, disk and network, so it runs none of these mechanisms. Their tests use real files and sockets, and failed with the pacer's sleep, the
  collection, the size samples, the read-ahead, the report of a missing blob file and the second queue disabled.

## Rules and parameters at `230ec7ec`

### Large values

A row of 4 KiB or more is flushed to a blob file, and compactions rewrite only its key. Rows in older table files move there at their next
compaction. Blob files count in `kuroshio_store_file_bytes{table="data"}`, in the size of their shard, and in the disk reserve.

A blob is garbage once a compaction has dropped its key, and a file without a live blob is removed. Until then, an overwritten value keeps its
space, at most once per level and per file of level 0. The oldest blob files are rewritten in steps of 1 GiB or an eighth of all, whichever is more:

| When | Bytes rewritten per freed byte, at most |
|---|---|
| Garbage reaches half of the size of the live rows | 2 |
| That of deleted databases and replicas reaches a tenth | 10 |
| There are 256 files more than one per 4 MiB of live rows | |

Under uniform overwrites of 1 GiB of such rows, the store wrote 1.6 bytes per byte, against 6.1 without blob files, and its files peaked at 1.7 times the
live size, against 1.2. A cold scan reads each blob by itself, and 20 rows took about twice as long. Snapshots, and forward scans after 512 KiB, read ahead.

### Paced writes

Flushes, compactions, history segments and the zero-fill of log segments write at most 256 KiB at a time, so that the log's syncs wait behind no burst.
Each of the four runs at twice the recent rate of the writes that cause it, and at least at 4 MiB/s. There is no setting.

| Condition | Rate |
|---|---|
| The writer never pauses | Doubles every 21 s |
| Memtables, files of level 0 or the history's tail accumulate | Doubles with each step of the backlog |
| Applies wait, a flush ends a snapshot install or a removal, a flush or compaction frees a full disk, a rewrite frees deleted history, or nothing was written for 2 s | Unlimited |
