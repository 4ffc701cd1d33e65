# A database larger than a disk: remote values against key ranges

[Partitions](partitions.md) have replaced this decision. Every figure here is computed from the stated assumptions. Nothing was built or measured.

## The problem

A database must fit on one node. If 8 TB are spread over 60,000 databases by Zipf's law with exponent 1, the database of rank `k`
has 8 TB / 11.6 / `k` = 690 GB / `k`. A small machine is assumed to give one database 22 GB: a disk of 30 GB without the log, the
feed, the request records and the reserve. So 31 databases do not fit, and they hold 2.8 TB, a third of the data.

## The designs

Both keep one sequencer and one log per database, because a commit across two logs would need another round.

- **Remote values.** Keys, versionstamps, deadlines and counters stay on the database's shard. A cold value moves to a hidden database
  on another shard, under its key and versionstamp, and the row keeps a reference.
- **Key ranges.** Whole rows of a cold range live on another shard, which applies that range's part of the log.

## Capacity

A row with a reference takes about 64 bytes: a key of 32, the row's 16, and 16 for the value database, the size and a checksum. Of the
22 GB, 4 GB hold hot values, which leaves 18 GB, or 280 million rows.

| | Documents of 1 KB | Documents of 100 KB | Counters |
|---|---|---|---|
| Rows in 690 GB | 644 million | 6.9 million | 12 billion |
| Their references | 41 GB | 0.44 GB | No gain |
| Largest database, remote values | **300 GB**, 14 times today's | **28 TB** | 22 GB |
| The target platform's databases that still do not fit | 2 | 0 | 31 |
| Largest database, key ranges | The region's disks | The region's disks | The region's disks |
| Further space of remote values (reference, and the value's own key and row) | 13% | 0.1% | |

The two largest databases of 1 KB documents need voters with disks of about 60 GB. Placement can give them those, and the first also needs
larger voters for its traffic.

## Cost of a request that meets a cold row

A fetch is one round trip inside the region and one cold read: about 1 ms on an idle node, and 3 to 5 ms with ticks. 100 KB add 0.8 ms
at 1 Gbit/s.

| Request | Remote values | Key ranges |
|---|---|---|
| Blind `set`, `delete` | No fetch | A fetch, for the old size and deadline |
| Versionstamp check, check of absence, counter | No fetch | A fetch |
| Count, range token, rank | No fetch | A scan per range; a rank needs about 5 in sequence |
| Expiry | No fetch | A deadline index per range, merged at the leader |
| Read of a key, `equals`, `patch`, `pop` | A fetch of an immutable value, from any replica | A fetch at an exact sequence number |
| Scan of 100 rows | Up to 100 point reads, in parallel | One sequential scan |

`workloads/rewards.toml` makes 1.7 cold lookups per transaction. At 20,000 transactions/s, key ranges would send 34,000 fetches/s from the
leader. At an assumed 10 µs each, that is a third of the one core that limits the database. Remote values send none for its commits.

Scans of small documents are where ranges win. At 26 µs per lookup, 100 cold values of 1 KB cost 2.6 ms of CPU, against about 0.5 ms for an iterator.
That cost falls on the value shards, of which there can be many. With documents of 100 KB the bytes dominate in both designs.

## Writes

| Per cold value that is replaced | Remote values | Key ranges |
|---|---|---|
| Logs that carry the value | 2 | 2 |
| Stores that hold it for some time | 2 | 1 |
| Further records | A reference in the owner's log, and a deletion by the sweep | None |
| Their share of a value of 1 KB; of 100 KB | About 13%; 0.1% | |
| A value that is replaced while it is still hot | Never leaves its shard | Always leaves it |

## What each must get right

| | Remote values | Key ranges |
|---|---|---|
| A read of several keys | Needs nothing: the references come from one snapshot, and a value never changes | Needs several versions of each row, and their collection |
| Truncation of the owner's log | Unchanged | Waits for the slowest range |
| The other shard is unavailable | Requests that need its values wait | Every write to its range waits, and with it all later commits of the database |
| Splits, merges, hot ranges | None | All three |
| New rules | Replace only after the copy has committed; delete only after a strong read | A second replication protocol, with its own rules for old disks, full disks and repair |

## Decision

Remote values. They cover 29 of the 31 databases with 1 KB documents and all with 100 KB, add nothing to most commits, and need two
safety rules. They do nothing for a database of tiny rows. Key ranges become necessary once a database has more than about 300 million
rows per 22 GB of its voters' disks.
