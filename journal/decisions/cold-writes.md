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
