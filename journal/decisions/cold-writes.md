# Cold writes

## Problem

`rewards.toml` held a p99 of 40 ms only up to 6,000/s on one-core nodes. Row lookups took 60% of its leader's core, at 26 µs each, and half of that
was the partitioned Bloom filters of about 21 table files. A compaction cut the throughput of `title.toml` by a third, because its output was in no cache.

## Filters

| Option | Assessment |
|---|---|
| Whole filters and indexes, pinned in level 0 | A miss in a large store loads a whole filter. An index of long keys can be half of its file |
| A table factory that writes whole filters only in level 0 | Not built. RocksDB moves the files of a sorted load to the last level unchanged, so nothing bounds them |
| **Whole, pinned filters while those of all rows fit in a quarter of the cache** | Chosen. Indexes stay partitioned: a lookup reads only that of the file which has the row |

24 GB of rows of at least 160 bytes stay below that limit with 4 GiB (computed).

## Hot rows

| Option | Assessment |
|---|---|
| `prepopulate_block_cache` | It inserts every block of the output, and did not help in one run |
| A row cache | Not built. It does nothing for scans, and must follow snapshots |
| Buffered writes | Not built. A large compaction would evict the hot pages |
| **Load the pages of recently read rows when a new file is closed** | Chosen. It costs a hash per row, and 2 MiB |

Blob files are not loaded.

## No lookup before a blind `set`

The commit "Try a blind set without a lookup" takes the key of an unchecked `set` for absent, in a database without deadlines. **The next commit removes it.**
Each overwrite then adds a key and its whole size to the database's totals, without any bound. A correction needs the old row, and so the same lookup later,
which saves no CPU. Compactions meet old rows without a lookup, but at a different and unbounded time on each replica.

## Measurements

Model-run on an otherwise idle 32-core AMD EPYC VM, without link-time optimization, with at most 1 s of steal time. Two clusters ran side by side, each with 3 regions
of 3 one-core nodes, 1% loss and an 8 ms fsync. Followers served reads. **Each variant ran once**, and none had a violation.

`rewards.toml` with 2 million players, for 8 s at each rate. Cells are the median of the per-second commit p99, in ms above the RTT.

| Pair | Variant | 10,000/s | 15,000/s | 20,000/s | Without an answer |
|---|---|---|---|---|---|
| 1 | Partitioned filters | 70 | Refusals | Refusals | 57,387 |
| 1 | **Whole filters** | 32 | 71 | Refusals | 9,475 |
| 2 | Whole filters, blind `set` | 34 | 72 | 103 | 6,086, mostly reads |
| 2 | Whole filters, apply at nice +10 | 25 | 35 | 51 | 0 |

The last row shows that apply runs set the p99 of a busy core. Its priority was not adopted, because a saturated node could starve the apply until its leader steps down.
These runs applied once per second, so a backlog of 1 MiB now waits only 500 ms again. That, and shorter runs, were not measured.

The target of 20,000/s at 40 ms is missed. In a profile on a busy host, filters were now a tenth of a lookup. Half was the data block, mostly its copy from the page cache.

`title.toml` at 12,000/s for 40 s, with a level-0 trigger of 2, in one pair. Without the loading of hot rows, requests were refused for 5 s in the middle of the run.
With it, the highest per-second p99 was 67 ms. Both refused requests in their first 2 s. The times of the compactions were not recorded.

## Rows of 40 times the cache

The final benchmark ran 8 million players with `memory_mib = 512`, and evicted the tables from the page cache every second. Commits were refused even at 6,000/s. **That target is missed.**

**The bottleneck is the leader's core, of which row lookups take 50 to 70%.** A commit looks up 1.8 keys, and a lookup tests the filter of every file of level 0. The history's tail takes a third
of the store's 80 MiB, so filters are whole only up to 11 million rows. These are 16 million, and their partitions compete with the indexes and memtables: a lookup makes 3 to 4 file reads.
At nice +5 the compaction gets a tenth of the saturated core, so level 0 grows from 4 to 35 files, and a lookup from 80 to 145 µs. `has_bundle_capacity` then holds bundles in
the leader's queue, which refuses them (`replica_shed_requests_total`), and the gateways shed too. No memory budget refused, and RocksDB stalled writes only during the preload.

Model-run at `cb015e0d`, once each, on a 32-core VM with a load average of 150 to 390. Three home nodes had a core each, at high priority. There were 1 million players, and a temporary patch
divided RocksDB's memory by 8 to get the same ratio, which also makes flushes 8 times as frequent. **The full size was not profiled.**

| Rows per cache | Variant | Offered per s | µs per lookup | Result |
|---|---|---|---|---|
| 5 | `08ba9a9b` | 6,000 | | 44,871 of 150,000 without an answer |
| 5 | Unchanged | 6,000 | 41 to 51 | All answered, p99 60 ms |
| 40 | Unchanged | 6,000 | 67 to 127 | 17,625 of 150,000 without an answer |
| 40 | No eviction from the page cache | 6,000 | 51 to 85 | 3,007 of 150,000 without an answer |
| 40 | Unchanged, 70 s | 6,000 | 79 to 166 | The leader refused in 13 of 14 intervals of 5 s |
| 40 | Level-0 trigger of 4 | 6,000 | 66 to 134 | In 6 of 14. Level 0 still reached 36 files |
| 40 | Whole filters at any size | 6,000 | 52 to 74 | In 3 of 14 |
| 40 | Unchanged | 3,000 | 88 to 120 | In none |

The first four runs had no violation. The last four recorded only counters, so their latencies and answers were not checked.

So it is no regression at 5 times the cache; `08ba9a9b` was not run at 40. The eviction and the preload's compaction debt aggravate it, but the refusals continued after the pending compaction had reached zero.
No change was adopted: whole filters do not end the refusals, and pinned ones could exceed the memory budget. Untried: whole filters in level 0 alone, and a higher priority for a compaction while level 0 is above its trigger.
