# History segments

## Problem

Memtable inserts, flushes and compactions were 40% of a purchase's CPU. In the mix, feed and request records were 643 of the
1,607 bytes written per transaction and replica, although they never change. Trimming read them all back, the leaders then
refused requests, and the disk reserve held a second copy of them.

## Segments against FIFO compaction

`scripts/measure-history.py` on one quiet 8-core VM: three nodes on 2 cores each, the load on the other 2, three retention periods.
Bytes are per transaction and replica, with the log and the rows. CPU is that of all nodes. p99 is the range of nine intervals, each
the median of the p99 per second and tenant. Steal time was 1 to 12 s a run.

| `arcade.toml`, 35,000/s, retention 60 s, **one run each** | Bytes | CPU, µs | p99, ms | Refused | History, MB (410 live) |
|---|---|---|---|---|---|
| Universal compaction (`081f396`) | 1,097 | 158 | 66–334 | 101,402 | 545–981 |
| FIFO compaction | 668 | 141 | 29–81 | 18,958 | 515–584 |
| Segments, with their index | 659 | 143 | 18–78 | 0 | 508–601 |

| `purchase.toml`, 100,000/s, retention 15 s, alternating runs | Bytes | CPU, µs | p99, ms | Refused | Final history, MB (480 live) |
|---|---|---|---|---|---|
| Universal compaction, 3 runs | 1,027–1,043 | 37.6–39.1 | 28–270 | 0–57,488 | 861–879 |
| FIFO compaction, 3 runs | 839–901 | 34.5–35.7 | 27–134 | 0 | 650–687 |
| Segments, 6 runs | 822–858 | 35.4–36.5 | 17–60 | 0 | 486–651 |

FIFO and segments are the same commit, `57346316`, with `max_open_files = -1` added for FIFO. `081f396` also lacks other changes, among
them the followers' feed index, so its CPU and p99 do not show this change's gain alone. `53babd8d` holds the FIFO variant with that
setting, and `e50a0d5d` removes it.

The guess that segments would save CPU against FIFO was wrong: the two are equal within noise. Segments won on what FIFO cannot do.
It has one age for all databases, so it loses records under a longer retention or a future id, and keeps those of a deleted or
size-limited database. It needs every file open, every read seeks in all of them, and the simulator cannot run it.

## Decisions

The rejected options were not built.

| Question | Choice | Rejected |
|---|---|---|
| RocksDB flushes the applied index by itself | A flush listener seals the tail first, and recovery discards what the segments hold beyond the rows | Only manual flushes: closing and manual compactions flush too. A separate applied index: rows would be ahead of the history during a replay |
| The index | One RocksDB entry per database, section and segment, with about 6 bytes per record | In memory: about 400 MB for an hour of the mix. In each file: a lookup probes thousands |
| Different retentions | Copy live records when an eighth is dead. The mix copied 2 of 206 bytes | Files per retention class: a size limit or a deletion defeats them |
| Compression | None, so a lookup reads only its records | Not measured |
| The default `max_feed_bytes` | Still 1 GiB; the description and the metrics give the real retention | A limit that follows free space: repairs and moves copy the feed, and an hour of 100,000 purchases/s is 90 GB |

## Rounds

| Bottleneck | Change | Gain |
|---|---|---|
| Indexing the trims sought once per database and section | One scan across neighbors, and 6 sorted runs instead of 12 | The history's threads took 9.3% of the machine at 50,000/s, then 4.6% at 35,000/s |
| Every feed read passed all unindexed trims: up to 0.9% of the machine | Binary search | Not measured alone |

After these two, one run of the mix at 25,000/s with a retention of 180 s refused nothing, but missed three goals. It wrote 755 bytes
(693 to 940 while trimming), the history took 1.25 to 1.32 times its live size, and p99 rose from 15–19 to 29–40 ms when trimming began.
The store's threads then went from 3–8 to 20–31 µs per transaction. Commits `06e2e441` and `91a29a5e` reduce that work, and are not in
these figures. The default retention of an hour trims five times less often, and was not measured.

## What the tests missed

A planted bug that kept history beyond the rows passed 1,500 seeds. The in-memory store only ever crashed exactly at a seal, whereas RocksDB's
listener also seals later writes. It now does both, and 11 of 71 seeds fail.

`scripts/check-upgrade.py` killed the migration 49 times on the data of `26ebd78`, and 47 times on that of `081f396`. The rows, 63,903 feed
events, 400 outcomes and the token were intact.

## Rules and parameters at `230ec7ec`

`SegmentedStore` wraps the state store, and keeps the table `History` in immutable files such as
`data/store/history/0000000000000042.history`. A record is written once, and trimming reads only the index.

```text
write batch --> tail (memory) --seal--> segment (file) --index--> extents (state store)
```

| Part | Behavior |
|---|---|
| Tail | A third of the store's memory, and at most 256 MiB. It is sealed at half of that, before every flush of the state store, and some seconds after a deletion. Applies wait while it is full |
| Segment | The sealed records of all databases in key order, each with a checksum, then their directory. It gets its name once it is durable, and is open only during a read |
| Extent | An entry of the index: the keys, times and sizes of up to 256 records of one database in one segment. A lookup seeks once, however many segments exist |
| Atomicity | A batch stores the number of its last history write with its rows. A snapshot sees, and a restart keeps, exactly the writes up to that number |

A segment is removed once it has no live record, that fact is flushed, and no snapshot needs it. With equal retentions that is all.
Otherwise the live records of a segment are copied to a new one:

| When | Which segments |
|---|---|
| Over an eighth of the history is dead, after a deletion or under different retentions and size limits | Those with the most dead records |
| Over a twentieth of a segment belongs to deleted databases and replicas | That one |
| A segment has held a dead record for 6 hours of one process's lifetime | That one, so deleted data leaves the disk |
| Over 2,048 segments are small | The oldest of them |

Segments that a snapshot retains are not rewritten while the copies of such segments exceed eight.

A missing or truncated segment and a failed checksum are `StorageError::Corruption`. A failed write or fsync stops the process.
