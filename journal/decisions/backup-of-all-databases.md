# The backup of all databases

One process per database needed about 300 GB for 60,000 databases. Each made three requests and up to two writes per second.

## Options

| Option | Result |
|---|---|
| Many of the earlier backups in one process | Not built. About 40,000 databases change within 4 s at peak, which gives 20,000 object writes per second |
| Those backups on a store that packs their writes | Not built. Its index grows with databases × passes |
| A feed of each shard's log | Not built. It needs its own retention, and rules for moves and snapshots |
| **One log for all databases, and one listing of heads per shard** | Chosen. The backup of one database is the same code with one chain |

- `ListHeads` keeps no state. A leader answers for 256 databases from memory after one read barrier, so an idle database costs about 100 bytes per pass, and is not loaded.
  A filter by commit time would save those bytes, but would depend on clocks.
- A feed object has 256 blocks by the hash of the name. A restore takes 256 adjacent chains at a time, with two ranged reads per object. A pointer from each record
  to its predecessor would have cost one read per database and pass.
- Snapshot pages stay objects of their own, which costs one write per small database, once.
- A commit waits for the next listing, and then for its fetch, so the lag is below two intervals of 4 s plus the listing and the upload.
- Tokens are rebound while the database is incomplete. A later run could not tell a restored database from another tenant's.
- A deletion needs a description as proof, because a narrower token also shortens the listing.
- Partitions have separate locations, so workers need no coordination. Another partition count needs new locations.

## Figures

`scripts/measure-backup.py`: `arcade.toml` at 10,000 transactions/s on 12 one-core nodes, 150 ms, 1% loss and an 8 ms fsync. Each row is one run of 20 s after the first scan, on a
host that was also compiling. The location is a directory, and the workers reach every region without a delay.

| Version | Workers | Server CPU, µs per transaction | p99 above the RTT, ms | Local p99, ms | Lag, s |
|---|---|---|---|---|---|
| No backup, twice | 0 | 538; 504 | 24.2; 22.1 | 20.8; 19.4 | |
| All through one region, equal pauses between fetches | 4 | 684 | 51.0 | 48.3 | 7.2 |
| Through the home region, and no job for a small exported page; under a profiler | 2 | 605 | 82.6 | 86.4 | 8.5 |
| Pauses in proportion to the events, and 1 ms between the pages of a listing | 4 | 633 | 28.0 | 25.0 | 6.8 |

The changes within a row were not measured separately. A worker peaked at 375 MiB for 15,000 databases and at 418 MiB for 30,000; together they used half a core.
A restore of 60,000 databases into a new cluster of 9 nodes took 287 s, and all 6,086,819 rows were equal.

**The target of 10% on the p99 is missed**: it rises by 27% above the RTT, which is 3% of a whole remote commit. The CPU time rises by a quarter. At this rate most changed
databases have one or two events per pass, and each costs a request. One fetch for all changed databases of a shard is the next step.

## A wrong guess

The simulator's new check of a head's time bound failed in 4 of 500 seeds, on events with their predecessor's time. They looked like the seals of moves, but an exemption
for those left failures. The traced seeds had clock faults, and a bound does not hold when a majority's clocks step back. The check now allows for the measured clock error.
