# Compression, read-ahead and the sizes of compactions

## The problem

Three uncompressed replicas of the customer's 8 TB need 24 TB, and 1,000 small machines have 25 TB before any reserve. The target is 1.3 bytes of disk per byte.

## Options

500 MB of the benchmark's game documents (256 to 8,192 bytes, `compression_ratio = 3`), each with a counter, were written in key order to one store and compacted. Half of the bytes
are in blob files. One model-run measurement each, on one core of a shared 32-core Xeon. A lookup finds its block in the page cache, but not in the block cache.

| Last level and blob files | Three replicas, per byte | Write and compaction, CPU-s per GB | Lookup of a document; of a counter, µs |
|---|---|---|---|
| None | 3.09 | 4.3 | 8.5; 4.3 |
| LZ4 | 1.54 | 7.1 | 8.5; 5.6 |
| Zstandard, level -1 | 1.40 | 6.3 | 12.6; 8.4 |
| **Zstandard, level 1** | **1.16** | 7.8 | 21.1; 11.8 |
| Level 3 | 1.16 | 7.8 | 20.3; 11.2 |
| Level 1, blocks of 8 KiB | 1.09 | 7.0 | 23.3; 12.8 |
| Level 1, a sampled dictionary of 8 KiB | 1.14 | 9.4 | 21.2; 11.6 |
| Level 1, a finalized dictionary | 1.15 | 10.6 | 30.2; 20.0 |

Only Zstandard with entropy coding meets the target, and leaves 12% for the upper levels and garbage. Blocks of 8 KiB would make every lookup of an uncompressed or incompressible row read two pages.
Dictionaries gain nothing on these documents, whose field names repeat within a block.

**The cost to the commit path** is 7 to 13 µs per row that misses the block cache, against about 77 µs for a cold lookup (`cold-reads.md`). The page cache now holds 2.6 times as many rows of the last level.
Cached rows and the log are unchanged.

The store records its version 3 before it writes a compressed file, once the cluster version is 9. RocksDB does not read its file of options, so the version also keeps a compaction after a restart from
expanding its input. Existing files are compressed when a compaction, a move or a repair rewrites them.

## Read-ahead

RocksDB reads ahead only if a block starts where the previous one ended, and the padding of aligned blocks resets that. `read_file` now keeps one window of 256 KiB ahead of a long scan, in table and blob files alike.
It replaces the separate rule for blob files. A cold scan in chunks of 256 KiB, as a snapshot reads them, in three alternating runs:

| | MB/s of rows | CPU-s per GB |
|---|---|---|
| Before | 206 to 215; 113 beside seven others | 2.5 to 2.7 |
| Now, uncompressed | 576 to 736 | 1.0 to 1.2 |
| Now, compressed | 275 to 333, limited by the core | 2.3 to 2.5 |

The first row had its large rows in blob files, and the others were ingested. With blob files, the new code gave 402 to 636. An earlier spike measured 47 against 421 MB/s on an aged store under a memory limit.

## Corrected assumptions about RocksDB

| Assumption | Now |
|---|---|
| 512 open files cover a large store. At 8.5 GB of large values, 2,000 lookups opened 950 files | A quarter of the process's limit, from 512 to 65,536 |
| A compaction reads at most 1.6 GiB | Level 0, the base level and `max_compaction_bytes` follow from a twentieth of the disk. A backlog of level 0 adds to the reservation |
| A table stalls only at 48 files or 3 memtables | Pending bytes count too, and files count only while compactions are enabled |
| A collection rewrites only the selected blob files | Not fixed: later steps may take further files. A step that fills the disk is abandoned |

The first attempt bounded compactions by smaller memtables, 4 MiB on a disk of 768 MiB. `abandoned_snapshot_does_not_flush_without_space` then failed, because a few entries started a flush on a full disk.
So the memtables follow the memory, and the number of files in level 0 follows the disk.

A collection of blob files rewrote up to 1 GiB, which raised a disk of 1,900 MiB by 25 to 35 points meanwhile. It now rewrites a 32nd of the disk, or an eighth of the blobs if that is more.

Two tests of full disks waited for space that their constant values no longer took. They write random bytes now, with the same limits.

## Open

On the [Slice](../measurements/slice-and-wide-region.md), writes waited for compaction during 52% of a preload through commits, against 10% before, although it ended in a third of the time. The shares of compression and of the higher rate in that were not separated.

Blob files mix all shards, and only the oldest can be collected. So removing a replica that was written by commits may rewrite all blob files, and overwrites can leave garbage of half of their live size.
The target of 1.3 is shown only for a compacted store. A higher `MIN_BLOB_BYTES` would avoid both for the customer's documents, at more compaction; measure that at capacity.
