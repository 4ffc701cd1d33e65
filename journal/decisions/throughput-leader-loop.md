# The leader's loop on one busy database

## Problem

300,000 purchases/s allow the loop 3.3 µs each, and 500,000 adds/s allow 2 µs. It needed about 8 and 2.5.

A pointer chase explains why. On these AMD EPYC VMs a load takes 13 to 45 ns within 1 MiB, **150 ns within 8 MiB** and 200
to 270 ns within 512 MiB: the shared L3 cache is of no use. The roofline of a purchase is about ten cache misses, and the
first version had several times as many. A backlog makes it worse, because requests go cold while they wait.

Shares are of the loop's samples in `perf`, from single runs on busy hosts.

## Changes

| Change | Gain |
|---|---|
| The row cache is split by extendible hashing into segments of 3,584 keys | Removes the pause of doubling one table. Not timed by itself |
| Large values that nobody reads stay only in the undo log | The cache of 1,000,000 players went from its limit of 690 MB, with constant eviction, to 480 MB |
| Short loops prefetch the slots of a batch | Pinning and evaluation: 32% to 27%. Far less than hoped; later lookups of the same slots remain slow, and we did not find out why |
| Results are routed by another thread | Outputs: 10% to 3% |
| An id newer than every applied id skips the filter, and fingerprints are appended until a slice is tested | Insertion: 2.8% to 1.4%. No gain for the test under a backlog, when ids are older |
| Request bytes and applied requests are prefetched | Decoding: 12% to 10%. Freeing applied requests: 19% to 15% |
| Ids hash to a window of their table by time | Tests of ids had been 22%. On 12 cores, 404,000 adds/s became 501,000; on three 4-vCPU VMs nothing changed |
| Consecutive router tokens use neighboring buckets | The router: 7.8% to 2.1% of the process, partly because the backlog shrank |
| Applied entries are reported in steps of an eighth | Divides the pause after an apply run. Not timed by itself |

Allocators made no difference in CPU per transaction:

| Allocator | Mixed workload, µs (two VMs) | Hot counter, µs | Resident MiB, mixed workload |
|---|---|---|---|
| mimalloc | 97, 109 | 13.4 | 706–1,065 |
| jemalloc | 110, 107 | 13.2 | 635–693 |
| tcmalloc | 107, 112 | 13.4 | 426–461 |

mimalloc's allocation routine is the largest symbol of every profile, at 5 to 8%, because it reads a cold free list. With
jemalloc the same miss moves to the first write.

## Result

`kuroshio dev --regions 1` under `taskset -c 0-11` at top priority, on a 32-core VM with a load average of about 100. Runs of 6 or
7 s, once each. The hot counter has an 8 ms disk.

| Workload | Offered per s | Completed per s | CPU µs each | p50, p99 ms |
|---|---|---|---|---|
| Purchase | 150,000 | 150,000 | 30.9 | 8.7, 68 |
| Purchase | 200,000 | 188,000 | 33.1 | 73, 1,017 |
| Hot counter | 350,000 | 350,000 | 13.2 | 19, 49 |
| Hot counter, `MIMALLOC_PURGE_DELAY=-1` | 350,000 | 348,000 | 14.4 | 21, 70 |
| Hot counter | 500,000 | 483,000 | 10.3 | 213, a backlog remained |
| Hot counter, `MIMALLOC_PURGE_DELAY=-1` | 500,000 | 501,000 | 10.1 | 42, 98 |

On three 4-vCPU VMs, 100,000 purchases/s held for 10 minutes at 42.6 µs each, with p50 33 ms and p99 489 ms, and 61 million answers
verified. Requests queued on the leader repeatedly, probably when compaction took its CPU. The log stayed at 160 MB and the leader's memory at 3.0 of
4 GiB. The store reached 4.7 to 6.0 GB, and grows by about 60 bytes per commit until request records expire after an hour.

**The targets of 300,000 purchases/s and of p99 40 ms are missed.**

The purchase remains limited by this one thread, at about 5 µs. Not tried: decoding keys and values as slices of the
request (seven allocations), evaluating without a separate pinning pass, and slots of one cache line in place of three.

## State larger than memory

One node with `memory_mib = 128` on 4 vCPUs, 1.2 GB of rows, uniform purchases, the page cache dropped twice a second. One run
each, directly after the load, so compaction was running.

| `tuning.max_database_job_count` | Purchases/s | CPU µs each |
|---|---|---|
| 1 (serial) | 3,200 | 276 |
| 8 (default) | 12,500 | 203 |
| 32 | 4,400 | 573 |

Parallel fetches give 3.9 times the serial rate. We did not investigate why 32 jobs are slower. Parallel resolution by batch
size is in [pipeline-evaluation.md](pipeline-evaluation.md).
