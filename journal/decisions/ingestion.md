# Snapshots are ingested as sorted files

## The problem

A snapshot is up to 16 interleaved sorted streams. They shared the memtables, so every flush overlapped all earlier files, and the recipient compacted data that had arrived sorted. A spike on three one-core nodes
with 10 GB each measured, under 4,000 transactions/s:

| Variant | MB/s | Recipient, CPU-s per GB | Bytes written per byte |
|---|---|---|---|
| Batches | 48 | 17 | |
| With read-ahead | 59 | 14 | 3.1, and 3.7 GB pending |
| One table file per stream, ingested | 112 | 4.8 | 1.0 |
| Whole files of a store per replica, outside the node | 270, 300 | 0.7 | 1.0 |

## The design

`StateStore::begin_sorted_run` returns a writer of ascending rows. RocksDB's writes table files and ingests them, and puts a remainder below 1 MiB into the memtable. The protocol does not change.

- **Order.** An ingested file is durable before earlier writes are. So the recipient flushes the deletion of its old data and the `Installing` marker first. The simulator's store makes ingested rows durable at
  once, and `ingestion-before-flush.patch` omits that flush.
- **The last level.** A file enters it only if nothing overlaps its keys. So compactions cut their files between shards, and a recipient without old data writes no range deletion.
- **No sequence number.** With `snapshot_consistency`, a file gets one, and `ComputeBottommostFilesMarkedForCompaction` then has every such file rewritten. Without it, an earlier snapshot may show the rows.
  That cannot happen to a snapshot with an earlier copy of the shard, because it retains the range deletion, which makes RocksDB assign a number.
- **Gaps.** A remembered run of tombstones would hide ingested rows, so an ingestion cuts its range from the index, and no scan adds a gap meanwhile.
- A recipient refuses a chunk whose items do not ascend within its range.

## Measurements

Six one-core nodes held 2.2 GB of game documents under 6,000 commits/s, and one was killed. In one run each on a busy machine, before repairs had a floor of their rate, 1,101 MiB were copied at 42 MiB/s, against 37 on `a86b05b0`.
The cores were half idle, so `BulkRate` probably set both figures, and **the target of 110 MB/s is not shown.** The commit p99 went from 24 to 40 ms, and on `a86b05b0` from 36 to 35.

The store alone, for 500 MB of game documents on one core, in three alternating model-run measurements: batches and one compaction take 3.7 to 3.9 CPU-s per GB, and a run 1.1, or 4.2 to 4.6 with compression.

## What remains

- A file is not read again before its ingestion, so damage on its way to the disk is found only by a later read. `verify_checksums_before_ingest` would find it.
- Chunks are not compressed between nodes of a region, and each seeks in every sorted run of its source.
- Loads, restores and moves still write batches. They need the log record of sorted rows, which can then use `SortedRun`.
- A store per replica was not measured. Compression makes it more attractive: a source decompresses and a recipient compresses every byte, about 7 CPU-s per GB together, and a removed replica leaves its blobs among the others'.
