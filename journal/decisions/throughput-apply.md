# The store's cost for many small databases

## Problem

With about one bundle per batch, a commit writes a descriptor, a feed record, a request record and its rows on three
replicas. Applying them was 23% of the server CPU, most of it cache misses in the memtable's skip list.

The workload is one region of `workloads/arcade.toml`: a ninth of the databases, 20,000 transactions/s, an 8 ms disk, three
nodes and the benchmark on one 4-vCPU AMD EPYC VM. CPU that is saved goes into smaller Raft entries, so the apply threads'
share of the `perf` samples is the better measure.

## Options

| Option | Apply, % of server CPU |
|---|---|
| Runs of 100 ms | 23.4 |
| And one insert hint per shard | 22.4 |
| And one insert hint per database and table instead | 21.7 |
| Runs of 300 ms, hint per shard | 16.4 |
| Runs of 500 ms | 16.2 (a run with call graphs) |
| And sorting by a copied key prefix | 10.9 to 16.0 (two VMs) |

**Hints were the wrong guess.** RocksDB's per-batch hint acts only when writers insert concurrently, so it had been off, and
we expected most of the skip list's cost to go. But the upper levels that a hint skips are cached anyway. A hint per database
halves the search, and gives the gain back in its hash table and 0.5 KiB per hint. We keep the hint per shard.

The cost follows the distinct databases and keys of a run, since sorted neighbors are nearly free. So a busy shard now
accumulates for 500 ms. The limit of 4 MiB still bounds what a new leader must apply first. A quiet shard keeps 100 ms.

On a slower VM, with the final code:

| Variant | Apply, % of server CPU | CPU µs per transaction | p99, ms |
|---|---|---|---|
| The tag `baseline`, three alternating runs | Not separable | 128, 127, 123 | 123, 135, 167 |
| Default, three alternating runs | 15.6, 17.5, 16.9 | 114, 113, 110 | 62, 81, 75 |
| Each entry at once (`tuning.apply_interval_ms = 0`) | 41.7 | 131 | 133 |
| Runs of 100 ms (`tuning.apply_interval_ms = 20`) | 26.3 | 118 | 78 |
| 2 shards per node | 16.3 | 109 | 64 |
| 4 shards per node | 18.8 | 116 | 114 |

Each node has one event loop thread. A second shard per thread costs nothing measurable; four begin to. The difference from
`baseline` includes the coalescing of events.

## Records per bundle, per batch or in the log

Per-batch records are measured in [pipeline-records.md](pipeline-records.md). Merging feed and request records across an apply
run, or serving them from the log, was not built. All applying is now 11 to 17% of the CPU, and rows are part of that, so the
gain would be under 10% (an estimate). The price would be replicas that differ bytewise, or an hour of log with an index.

## Flushes and compaction

These VMs return free pages to their host. Touching fresh memory costs 0.6 to 1.5 ms per MiB, and a flush through the page cache
touches every byte once more.

| 27,800 transactions/s, same VM | p99, ms |
|---|---|
| Flush and compaction through the page cache | 215, 272 |
| With direct I/O | 70 |
| And runs of 300 ms | 55 |

We use direct I/O. The price is that the first read of a new file's block goes to the disk.

Level 0 of the rows is compacted after 10 flushes in place of 4, because each such compaction rewrites the whole base level.
Compaction had been 9 to 18% of a purchase's CPU; the gain was not measured by itself. Blob files for the feed were rejected by
reasoning: one retained record of a quiet database would pin a file of trimmed ones.
