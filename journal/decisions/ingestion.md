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

The store alone, for 500 MB of game documents on one core, in three alternating model-run measurements: batches and one compaction take 3.7 to 3.9 CPU-s per GB, and a run 1.1, or 4.2 to 4.6 with compression.
