# Cold reads

[docs/internals/storage.md](../../docs/internals/storage.md#cold-reads) describes the result, and [docs/performance.md](../measurements/earlier-performance.md#cold-reads) has its figures.

## Problem

With rows of 40 times the cache, a miss cost 130 µs of CPU: a failed lookup on the event loop, a thread per transaction, a second
lookup, and an unaligned block of two pages. Saturating reads delayed the log's syncs. A push read the key that it was about to create.

All figures are from 8-vCPU AMD EPYC VMs on busy hosts, without link-time optimization. One variant's CPU time varied by 15% between runs, and
its saturated rate by half.

## Round 1: the kernel

Random reads of 4 KiB from a C program on two cores, one run:

| Method | CPU µs per read, 1 thread | 16 threads |
|---|---|---|
| `pread`, unaligned | 65 | 17 |
| `pread`, aligned | 43 | 15 |
| `O_DIRECT` | 32 | 12 |
| `RWF_NOWAIT` for 4 or 16 reads, then `pread` | 15, 11 | |
| Linux AIO with `O_DIRECT`, 4 or 16 reads | 12, 6 | |

The cost is mostly sleeping and waking. We chose `RWF_NOWAIT`, because direct reads would give up the page cache, which is larger than the store's.
Alignment cut the bytes per miss from 7.5 to 4.0–4.5 KB. It uses `super_block_alignment_size` with bounded padding; `block_align` would double the size of 2 KiB rows.

RocksDB's C API cannot start a read without waiting, and its `MultiGet` overlaps reads only with io_uring, within one file. So 100 lines of C++ pass
its file reads to Rust. Their gain by itself, in µs per lookup and thousands of lookups per second, with 10 files in level 0 (three runs):

| Method | 1 thread, 4 keys at a time | 2 threads, 16 keys | 16 threads, 16 keys |
|---|---|---|---|
| `MultiGet`, pure Rust | 58–64 µs, 7–8 | 56–62 µs, 14 | 30–36 µs, 66–67 |
| Rounds | 45–49 µs, 19–20 | 40–47 µs, 38–47 | |

**Rounds save no CPU on a saturated node,** where threads rarely sleep and the repeated lookup costs as much as the batching gains. They gain below
saturation. On the whole cluster, with one program that either ran rounds or gave each job a blocking thread (three alternating runs):

| Variant | CPU µs per purchase at 10,000/s | Sync ms at 32,000/s offered |
|---|---|---|
| A thread per job | 437, 437, 454 | 2.7, 1.7, 1.7 |
| Rounds, with a window from 8 reads | 383, 371, 367 | 0.9, 0.8, 0.6 |

That is 35 µs per miss. The event loop itself starts no read, because `RWF_NOWAIT` can still block on file system metadata or a full device queue.

## Round 2: the lookup

Two thirds of the job threads' time was then in RocksDB, and half of that tests the filters of the files in level 0, once per attempt. With cold CPU caches a
lookup from the page cache took 23 to 34 µs, and its repetition 9 to 15.

| Change | Lookup alone | Cluster | Decision |
|---|---|---|---|
| No performance counters | 0 to −12% | Not measured | Adopted |
| Partitions of 16 KiB, pinned in level 0 | −13% | −3%, within the noise | Rejected |
| Unpartitioned filters | −24% | −4%, within the noise | Rejected: a filter that misses the cache is loaded whole |
| `MultiGet` inside a round | −8 to −15% | Not built | Jobs have different snapshots |

**This bottleneck remains.** Fewer files in level 0, or a repetition that goes straight to the right file, would remove it. Compaction also falls
behind at these rates, so runs of 10 s overstate what a node sustains.

## Round 3: saturation

- With two threads for rounds, a saturated machine gave the lookups too small a share. There are now at least four.
- 300 databases with 256 spare bundles each are seconds of reads. A database now takes no bundle while its fetches are late. Its gain was not measured by itself.
- The first window started at 8 reads and tolerated syncs 0.5 ms above their baseline. It held the syncs at 1.1 ms against the release's 2.4, but **completed only
  20,000 of 40,000 purchases/s, against 35,000.** A busy CPU alone slows the syncs by more than that tolerance. A window from 32 reads, rounds of at least 8 and a tolerance
  of 1.5 ms gave 33,000 to 39,000/s at 1.4 to 1.7 ms. The hosts had also become quieter by then.

A VM's cap of 6,000 operations per second did not delay the syncs of either version noticeably, and the reads alone reached it, so it seems to count reads and writes
separately.

## Round 4: disk or CPU

On three saturated 4-vCPU VMs, a sync took 0.65 ms against 0.35 with cached keys. The log threads' wait for a CPU (`schedstat`) rose from 0.08 to 0.4 ms per sync,
and a disk write only from 0.12 to 0.16 ms. So the cause there is the CPU, which no read limit helps. **That delay remains.**

A loop device has one queue for reads and writes. One node on it (8 vCPUs, `--key-count 5000`, the backing file evicted too) was offered 12,000 purchases/s:

| Window | Sync ms (0.5 to 0.9 with cached keys) | Purchases/s | Steal, cores |
|---|---|---|---|
| None (the previous release) | 26 | 6,800 | 0.1 |
| From 32 reads, tolerance 1.5 ms | 7.3, 8.1, 7.7 | 6,200, 5,400, 5,500 | 0.02 to 0.13 |
| **From 4 reads, tolerance 0.5 ms without the wait for a CPU** | 2.2, 3.4, 2.6 | 4,600, 3,200, 4,300 | 0.2 to 0.6 |

We accept the lower rate, because every commit of every database waits for syncs. Under a cap of 6,000 operations/s, syncs took 0.8 ms against the release's 2.0 (one run each).

Scans now wait for the same window at each file read, rather than once per job, so that a job which only uses CPU time holds none of it. If the window is full,
`mincore` tells whether the read needs the disk; `RWF_NOWAIT` would start it. Tests cover scans, but their effect on syncs was not measured.

## Round 5: the sustained rate

On the three VMs, a node's lookups fell from about 27,000 to 14,000/s within a minute, as level 0 filled. The job threads took 48% of a node: 38% of that in the kernel,
where a third notifies the virtual disk of single reads, and most of the rest in filters, indexes and the block cache. Each change ran once, for about a minute, on the
data of the previous run. Nodes differed by up to a factor of two, so a gain of 20% would be invisible.

| Change | Thousands of lookups per node and second, after 30 s |
|---|---|
| None, one event loop | 12 to 21 |
| No filters in new files of the last level | 13 to 31 |
| Also pinned partitions in level 0, and its compaction at 4 files | 15 to 19; pending compaction kept growing |
| Also compaction at normal priority | 9 to 27 |
| Only compaction without pacing, four event loops | 12 to 23 |

None was adopted, and **the target is missed by a factor of three.** A miss now reads 6.4 KB instead of 4.5, so filter and index partitions miss the cache. The probable
cause is that the history's tail takes a third of the store's memory. Untried: returning that memory, one unpartitioned filter per file of level 0 alone, and one
notification of the disk per round through io_uring.

## Keys that cannot exist yet

| Rule | Verdict |
|---|---|
| A pushed key is always absent | Wrong: a client can set it first, or a pop can move a row there |
| Absent above the highest sequence number in any written key | Exact, but one hex id of 24 digits, such as a MongoDB id, would disable it forever |
| **Absent outside the range of later sequence numbers in written keys** | Chosen. It takes one byte in most descriptors, and moves and restores need no further code |

A database of the previous format has an unknown range, and keeps reading. A plain set still reads its key, because quotas are exact.

## Rules and parameters at `230ec7ec`

A job that only reads keys carries a `Prefetch`, which lists them. Four to eight threads of each priority perform the lookups of all such
jobs in rounds. A round starts the disk reads of about 64 keys, ends the jobs that the page cache could serve, and then waits for the
others together.

- RocksDB reads its table files through `file_reads.rs`. A read that misses the page cache starts there and fails, and its lookup is
  discarded and repeated. On a file system without `RWF_NOWAIT`, every file read counts as a miss. Before Linux 5.9 the reads of a round are serial.
- Any other job of a tenant has one of 56 threads: range reads and thus backups, pops, range checks, feed reads and id lookups.
- Both kinds share one limit of 4 to 256 disk reads in flight. Each round, and all scans together, may have an eighth of it, from 1 to 8, even
  if others fill it. A scan counts one read per 32 KiB, and does not wait for data in the page cache.
- The limit halves every 100 ms once the log's syncs have exceeded their baseline by an eighth plus 0.5 ms for 200 ms. Time for which the log's
  threads wait for a CPU does not count. Snapshots, moves, maintenance and compaction are outside the limit.
- Blocks of rows of up to about 650 bytes are aligned to pages, so a miss reads 4 KiB. Older files become aligned as they are compacted.
