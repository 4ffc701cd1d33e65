# The state store

## Problem

Every replica applies every write, so the store is the largest CPU cost of a transaction. A long write stall also makes
a leader step down.

## Engine

From an earlier spike (20 million keys, 125,000 transactions/s offered, one writer; not repeated here):

| Engine | CPU µs per transaction | Slowest batch write, ms |
|---|---|---|
| RocksDB 11.8 | 10.9–11.0; 6.9 with large sorted batches | 13–22; 125 with large batches |
| `fjall` 3.1 | 14.5–16.8 | 497–659 |
| `lsm-tree` 3.1 | 12.3 | 474 |
| `redb` 5.0 | 35 | 1,041 |

We chose RocksDB, with its write-ahead log off and `atomic_flush` on. It cannot run on a simulated disk, so the
`StateStore` trait has an in-memory twin, and one property test holds both to the same model.

## Settings

`examples/store_benchmark.rs`: 4 writers, 4.1 million purchases in sorted batches of 4,096, uniform over 1 million
players, 256 MiB. Each row changes one setting of the base. Three alternating runs on a 32-core AMD EPYC VM shared with
compiler jobs; differences below about 15% are noise. A purchase is 310 bytes of keys and values. The runs last seconds
and the store is small, so compaction is understated.

| Variant | Thousand purchases/s | CPU µs each | Disk bytes each | Decision |
|---|---|---|---|---|
| Base | 615–838 | 4.3–5.2 | 461–477 | |
| No insert hints | 552–641 | 5.4–5.6 | 477–480 | Keep hints |
| Default 1 MiB write groups | 374–670 | 3.5–5.4 | 478–493 | Keep large groups: writers insert in parallel only within a group |
| Leveled compaction for `Requests` and `Feed` | 636–740 | 4.8–5.1 | 616–697 | Keep universal |
| Writers spin while they wait | 620–810 | 4.5–5.1 | 472–477 | No difference; keep spinning off |
| LRU instead of the clock cache | 479–821 | 4.4–5.9 | 460–479 | Keep the clock cache: reads took 4.9–5.4 µs, against 5.8–6.9 |
| No memtable bloom filter | 807–894 | 3.6–3.9 | 463–496 | Keep it, on an unmeasured guess: a read that misses the memtable saves a skip list search |
| No cache prepopulation at flush | 840–1,050 | 3.4–4.2 | 469–500 | **Adopted** |

Prepopulation was a wrong guess. It was meant to keep hot keys readable with `CachedOnly` after a flush, but it costs
about 0.5 µs per purchase, and uniform reads took 8.3–8.9 µs with it against 4.7–6.9 without.

Point reads of 1,000 hot keys that are in files, in a second series whose variants ran at the same time:

| Variant | µs per read |
|---|---|
| Partitioned indexes and filters (base) | 4.7–6.5 |
| Also pin those of level 0 | 4.9–5.2 |
| Pinned, with a hash index in data blocks | 3.8–5.5 |
| Pinned, not partitioned | 2.1–2.7 |

Partitioning doubles the cost of a cached read. We keep it, because without it a filter or index that misses the cache
is loaded whole, up to megabytes for one read, and the state may be far larger than memory. That case was not measured.
If reads from files dominate a profile, this is the first setting to revisit.

`take_snapshot` costs about 30 ns, because readers share one snapshot, and its read options, until the next write. An
idle store uses less than 0.1 ms of CPU per second in most runs.

## Not measured

- Compaction threads run at nice +5. RocksDB's own option sets 19, a 1.5% share against a busy thread, which would starve
  compaction at peak load, and could starve a thread that holds the database mutex.
- The memtable is the default skip list. The vector memtable cannot serve reads cheaply, and the hash memtables support
  neither concurrent writers nor cheap ordered scans.
- Crash atomicity is tested with `SIGKILL`, not with power loss.

## Newer formats and corruption

RocksDB reports a table file with a newer `format_version` as corruption, so after a downgrade all three replicas quarantined their data.

| Option | Result |
|---|---|
| Never quarantine on RocksDB's errors | Real corruption would need an operator |
| Classify by message only | Used for the `MANIFEST`, whose checksum is verified first. It is not enough for table files: they open lazily, and one message covers a newer version and a flipped bit |
| Read every footer before opening | Chosen. It reads 53 bytes a file. An unknown value counts as corruption only if inverting one bit gives a footer with a valid checksum |

Wider damage to just those five bytes refuses the start, which loses nothing. Refusing a newer `OPTIONS` file was rejected: opening
never reads it, and the refusal would prevent the downgrade that the pinned table format permits.

## Rules and parameters at `230ec7ec`

### The state store

RocksDB runs with its own write-ahead log off, and flushes all column families atomically. After a crash it holds a
prefix of the write batches, and the replicas replay the rest from the log.

| Table | Compaction | Bloom filter | Block |
|---|---|---|---|
| `Replica`, `Metadata` | Leveled | Files | 4 KiB |
| `Data` | Leveled | Files and memtable | 4 KiB |
| `Requests` | Universal | Files | 4 KiB |
| `History` (only its index) | Universal | None | 4 KiB |

| Setting | Default | Meaning |
|---|---|---|
| `RocksOptions::memory_bytes` | 256 MiB | Block cache, indexes, filters and memtables together; at least 8 MiB. Memtables are flushed before they take half |
| `RocksOptions::background_thread_count` | 2 | Compaction threads. One more thread flushes, and all run at nice +5 |

- The budget is soft: when flushes fall behind, memtables can exceed their half until writes stall.
- At most 512 table and blob files are open. RocksDB's info log is at most three files of 1 MiB.
- Flushes and compactions use direct I/O where the file system supports it. Other reads use the page cache. Before a new
  table file is used, the pages of its rows that were recently read twice are loaded into that cache.
- The Bloom filters of rows take 10 bits per key. They are whole and pinned while all fit in a quarter of the block cache, which is about 150 million
  keys with `memory_mib = 4096`. Beyond that, new files get filters in partitions of 4 KiB, which are slower.
- Data is not compressed. A universal compaction can briefly need twice the size of its table.
- Level 0 of a leveled table is compacted at 16 files, or earlier for [deleted data](../../docs/internals/storage.md#deleted-data).
- A failed checksum, a missing table or blob file, or a damaged or missing `CURRENT` or `MANIFEST` is `StorageError::Corruption`. A [newer format](../../docs/reference/formats.md)
  or any other failed system call is not, so the node stops and keeps its data.
- After a read of the store or the log fails with `EIO`, the next start reads that file again (`data/read-error.txt` names it). If that fails too,
  while a new file can be written and read, the content is corrupt.
- A `ReadMode::Bulk` read, which snapshots use, adds nothing to the block cache.
- A `ReadMode::CachedOnly` read fails with `NotCached` if it needs a block that is not cached, or if a scan must skip
  more than 4,096 deleted keys in one step. A job then continues it after its last row or event, on a thread that may block.

```sh
cargo run --release -p kuroshio-rocksdb --example store_benchmark
```

On the same machine, with four writers and sorted batches of 4,096 purchases, a purchase costs 3.4 to 4.2 µs of CPU
including flushes and compaction, and a point read from files costs 4.4 to 6.9 µs. The tenant data is about 160 MB;
a larger store compacts more.

### The manifest

RocksDB's `MANIFEST-N` lists the table and blob files. Each of its syncs also syncs its length to `N.synced`, and a start verifies every
record before RocksDB reads one.

| The first invalid or missing record is | Result |
|---|---|
| At or after the synced length | A torn tail, which is removed. The log still covers its flush |
| Before the synced length | `StorageError::Corruption`. No file is changed |
| In a manifest without a valid `N.synced`, as earlier versions left it | A torn tail if the record is short or ends in sectors of zeros, no other length matches its checksum, and no valid record follows. Otherwise corruption |

A store without a valid `N.synced` is first opened read-only. If a shard's log is truncated beyond its applied index, the manifest has lost
a flush: that is corruption, and every table file is kept. Otherwise the log replays what the store lacks.
