# Compaction, tombstones and sustained load

## Problem

In six minutes of `arcade.toml` at 80,000/s, the released build's p99 rose from 51 to 243 ms, and a replica wrote 1,607 bytes per
transaction. 629 were compactions of rows, mostly started by a file with 8,192 dense tombstones, whether or not a scan met them.
The targets are 20 ms, at most 1.25 times the first minute's, and 700 bytes. The log, the history and the first flush need about 550.

All runs used 8-vCPU AMD EPYC VMs, with three nodes on 6 vCPUs and the load on 2, without LTO or added disk delay. The mix keeps
4.5 of those 6 busy, so **steal time strongly affects its latency**. No run had a violation. "Before" has the history segments and
a trigger of 131,072 tombstones. "After" also has paced background writes, and the last builds another allocator.

## Tombstones

| Option | Assessment |
|---|---|
| A density trigger | It ignores the cost, which for a file of level 0 is the whole base level, and runs that are too short for a gap |
| RocksDB's `read_triggered_compaction_threshold` | Not built. It compares reads with the size of one file, and counts point reads too |
| RocksDB's conversion of tombstones to range tombstones | Not built. The gap index does that, and each read sorts a memtable's range tombstones again |
| Followers scan deleted runs, to fill their gap index | Not built. It does nothing for a restart or for space |
| One comparison of benefit and cost, for scans, stored tombstones and deleted ranges | [Chosen](../../docs/internals/storage.md#deleted-data) |

`queues.toml` at 20,000/s for 120 s, alternating. Commit p99 in ms, and steal time in s:

| Build | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Released | 105 (3) | 88 (76) | 97 (4) | |
| Before | 43 (5) | 27 (19) | 34 (18) | |
| After | 20 (2), without pacing | 63 (106) | 18 (7) | 31 (20) |

`scripts/measure-queue-failover.py` moves 3 million entries through two queues beside 900 MB of rows. One run each, in ms:

| Build | Slowest pop with `into` | First pop after a failover | After a restart |
|---|---|---|---|
| Released | 521 | 15 | 16 |
| Before | 76 | 16 | 48 |
| After, without pacing | 80 | 51 | 46 |
| After | 66 | **324** | 90 |

**`churn.toml`, which we had not tuned to, is worse than with the released build.** Of 1.8 million requests in 90 s, that refused none
(p99 116 ms, 6 s of steal time), "before" 28,632 (24 s) and "after" 12,071 (p99 377 ms, 5 s). A paced compaction of its 700 MB takes
about 50 s, during which scans pass 15 tombstones per transaction. Valuing a passed tombstone at 256 bytes in place of 32 started it
earlier, and changed neither figure. Also lifting its pacing halved the passed tombstones, but 30,473 were refused (32 s of steal time).
Neither is kept. Only the busy tenant was refused in that run. [The main cause](#reads-behind-unapplied-pops) is not compaction.

`subscribers.toml` saturated this machine at 8,000/s. Its profile is the delivery of events; the store's threads took 14 of 651 µs.

## Reads behind unapplied pops

These runs of `churn.toml` took 30 s, side by side on a shared 32-core VM with a load average of 28 to 58, with 2 pinned cores per node.
Steal time was not recorded. The figures above were not measured again.

The busy leader's event loop ran for 24 to 25 of 29 s, in the released build too. That queues the excess (commit p99 599 ms), whereas
the scheduler refuses it: in the database's read queue (`pipeline_refusals_total`), and commits too. In the released build, 23% of the loop
was the lookup and capture of overlay rows, and 17% RocksDB; that lookup was still the top symbol. A busy shard applies every 500 ms, and each read of
a queue's head passes all pops since then, in the overlay and again in the store. Its estimated cost counted only its limit, so it ran on the loop.
Expiry kept pace, and the gap index took 0.2% of the loop in an intermediate build.

| Change | Reason |
|---|---|
| A: the ordered index marks deletions | It saves a hash lookup per passed pop |
| B: reads have their own 8 jobs | A fetch could wait behind demoted reads, and a late fetch stops the admission of bundles |
| C: a read's cost counts its captured rows | Expensive reads leave the loop |
| D: the apply is urgent after 8,192 passed rows | Fewer pops are unapplied. The node's applies doubled |

Each group ran at the same time. The loop's wait for a core shows the machine's other load. "Overloaded" is of 600,000 requests.

| Group | Build | Loop: run, wait, s | Overloaded | Commit p99 of the busy and the other tenant, ms |
|---|---|---|---|---|
| 1 | Unchanged | 25.5, 2 | 17,500 | -, 60 |
| 1 | A, B | 25.2, 2 | 10,962 | -, 52 |
| 1 | A, B, C at twice the weight | 22.3, 5 | 0 | 177, 47 |
| 1 | The same without demotion | 21.0, 5 | 0 | 206, 201 |
| 2 | Unchanged | 19.3, 9 | 43,437 | -, 181 |
| 2 | D, twice | 18.2, 11; 18.2, 10 | 74,794; 55,453 | -, 187; -, 162 |
| 3 | Unchanged, twice | 18.4, 10; 20.5, 8 | 92,638; 26,054 | -, 296; -, 243 |
| 3 | **All**, twice | 16.4, 12; 15.9, 12 | 31,509; 35,727 | -, **505**; -, **538** |
| 4 | Unchanged, twice | 25.5, 1; 25.5, 1 | 0; 701 | 234, 44; 243, 46 |
| 4 | **All**, twice | 22.4, 3; 22.0, 3 | 0; 0 | 106, 41; 163, **100** |

All four are kept: the loop runs 13% less, and in group 4 the read queue refused 279 and 174 copies in place of 985 and 1,159.
D alone did not help, and the other tenant's p99 was higher in three of four runs, which needs a quiet machine to judge. Where other processes
take the cores, demoted reads wait for one about 15 times as long as they run, and requests are still refused. Scans still pass 12 million tombstones.

On a quiet host, with at most 3 s of steal time, alternating runs of 16 s refused nothing. The busy tenant's commit p99 was 80 and 141 ms
before this change, 38 and 52 after it, and 223 in one run of the release. The other tenant's was 22 and 29, 21 and 27, and 66. CPU per
transaction rose from 134 to 147 µs; the release took 187. The change stays.

## The mix

40,000/s with a retention of 90 s, which trims four times as often per transaction as the target's set-up. One run each.

| Bottleneck and evidence | Change | Before | After |
|---|---|---|---|
| The log's threads wrote more than its frames: half of the freed segments were removed, and filled with zeros again | 40 spare segments | 100 to 170 bytes | 0 |
| Each compaction of level 0 rewrites the base level | 16 files in place of 10 | 3 in 210 s | 2 |
| A trim decoded a small database's whole feed, and searched a tree per record | Skip later extents; search once per bound | 10 to 11 µs | 7 to 8 |
| All databases trimmed their preload in the same second | A phase per database | p99 of that second: 285, 238, 231 ms | Under 100 |
| Each shard that held the log flushed again | Rely on any flush since the last truncation. Measured together with pacing | 5 to 8 flushes in 30 s | 3 |
| A deletion sealed the tail after 5 s, and each seal passes most of the index | 20 s while the tail is large | 6 to 8 µs | 5 |

What failed:

- The history's threads at nice +5 gained nothing measurable, and event loops take their locks.
- Letting obsolete segments wait twice as long for a flush saves flushes, but exceeded the tested bound on the history's size.
- The phases cost CPU: each trim now wakes a thread, and the runtime's threads went from 85 to 94 µs while trimming.

Half of the target's set-up: 40,000/s, an 18th of the databases, `memory_mib = 2144`, a retention of 180 s, for 540 s. p99 is the
median of a minute's seconds.

| Build | Bytes: mean, last 3 minutes | p99 by minute, ms | Steal time by minute, s | Refused |
|---|---|---|---|---|
| Before | 845, 929 | 48 43 40 70 64 87 91 96 115 | 27 17 9 3 2 3 4 10 3 | 29,201 |
| After, with nice +5 | 672, 715 | 35 32 46 32 46 51 63 42 40 | 48 24 18 4 4 14 12 10 8 | 0 |
| After | 652, 681 | 13 15 18 24 34 84 130 150 198 | 2 2 2 2 3 16 20 25 26 | 147,986 |

**The latency target is missed.** The last run's p99 rose 2.7 times before the steal time began. What remains:

- Trimming and indexing take about 10 µs per transaction. Indexing passes every extent of a trimmed stream's window, so it grows with
  the retention. An hour's retention was not run.
- The removal of a segment waits for a flush after its indexing, which doubles the flushes, and so the compactions of level 0.
- The leader's entries fell from 1,820 to 240 per second. The tick grows with the busy time, which probably amplifies each addition.

## The mix at the target's rate

One run of `1f34b9c` at 80,000/s on 12 cores ([method](../measurements/earlier-performance.md#three-retention-periods)). Trimming of the measured load began in minute 4.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| Median p99, ms | 24 | 36 | 17 | 37 | 82 | 120 | 58 | 81 | 102 |
| Refusals, thousands | 0 | 0 | 0 | 8 | 162 | 46 | 34 | 131 | 71 |
| Bytes per transaction and replica | 549 | 701 | 594 | 705 | 703 | 656 | 661 | 753 | 754 |
| CPU per transaction, µs | 113 | 114 | 110 | 119 | 118 | 120 | 120 | 120 | 121 |
| Of that, RocksDB's and the history's threads | 2.9 | 5.4 | 3.7 | 15.4 | 18.0 | 18.9 | 18.5 | 20.5 | 18.6 |
| Live history, MB | 1,024 | 1,985 | 2,876 | 2,873 | 2,856 | 2,857 | 2,892 | 2,900 | 2,889 |
| Segments, MB | 1,076 | 2,223 | 3,211 | 3,465 | 3,488 | 3,614 | 3,490 | 3,447 | 3,504 |
| The history's table, MB | 59 | 103 | 144 | 172 | 223 | 270 | 299 | 147 | 192 |
| Steal time, s | 1.3 | 0.6 | 0.4 | 0.4 | 0.3 | 0.3 | 0.2 | 0.3 | 0.9 |

Steal time does not explain the rise: it and the refusals begin with trimming. The run was not profiled. Verification was incomplete
for 171 databases, probably because bundles without an outcome were older than the retention when the benchmark cancelled them.

## 24 GB per node

A store alone, with uniform overwrites of 560 MB and every size divided by 40. Bytes written per byte of rows, with the flush:

| Levels | Amplification | Files, MiB |
|---|---|---|
| 10 files in level 0 | 9.1 | 624 |
| **16 files** | 8.0 | 645 |
| 16 files, a level ratio of 7 in place of 10 | 7.5 | 668 |
| 16 files, a ratio of 5 | 7.2 | 700 |

A smaller ratio trades writes for about as much space, so it stays. Slow writers amplify more, because their flushes are small.

## Rules and parameters at `230ec7ec`

### Gaps

Range reads and range operations use `scan_live_rows`. It records a run of more than 128 tombstones or expired rows as a
gap, which later scans skip with one seek. A write cuts its keys out of the gaps before it becomes visible. The gaps, and the
recently written keys against which a new gap is tested, take 4 MiB each. They are a cache, and start empty.

A run of expired rows is passed in slices. A run of tombstones is passed in one step, and never on an event loop.

### Deleted data

Every 3 s a node compares the benefit of compacting a key range with its cost, which is the size of the files to rewrite, and
at least 10 MiB. Neighboring ranges share that cost. It compacts once the benefit has been the larger in two consecutive rounds.

| In the range | Benefit, in rewritten bytes |
|---|---|
| A tombstone that a scan of rows has passed in about the last minute | 32 each time |
| A row's tombstone in a file | Three mean rows, and at least 512. This returns its space, and bounds the first scan after a failover or restart |
| A deleted database or replica | 10 times its size, once no snapshot sees it. A restart keeps these ranges |

RocksDB's own compactions remove the rest as new writes arrive.
