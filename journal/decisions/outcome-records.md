# The disk space of outcome records

## Problem

A retry returns the original outcome, so a record holds every value of a failed check or a pop. Records of current UUIDv7s
counted against nothing. 8,000 small bundles whose check fails on a 64 KiB value, under a 16 MiB quota, took 2 GiB on three
nodes. Neither trimming nor deleting the database returned it: an idle RocksDB never compacts point deletions, and the
records outlast a deletion so that no id executes twice.

| MiB on three nodes, one run each | Before | After |
|---|---|---|
| State stores after the 8,000 bundles | 1,400 | 194 |
| 30 s later, with a retention of 10 s | 1,399 | 1 |
| 15 s after a deletion, with a retention of an hour | 1,400 | 2 |
| Logs, whose segments are recycled and not returned | 616 | 194 to 217 |

## The limit

The alternatives were rejected by calculation and not built.

| Option | Result |
|---|---|
| Count records toward `max_size_bytes` | 400,000 commits/s keep about 100 GB of records, six times the default quota |
| One multiple of the quota | The default needs at least 16, which lets the 16 MiB tenant keep half of the 8,000 records |
| A setting of its own | Its default would have to suit the busy database, so a small quota alone would bound nothing |
| Trim early, or drop values from outcomes | A retry would not return the original outcome |
| **4 times the first GiB of the quota, 32 times the rest, at least 32 MiB** | 64 MiB for that tenant, and 484 GiB by default |

The cost: a 16 MiB database with the default retention sustains only 200 to 300 small commits per second for a whole hour.

A test of the committed size is not enough, because 32,768 bundles can be stamped before the first is evaluated, and one
outcome can hold 6 MiB. The margin for string ids had that hole too. A stamped bundle now counts with the upper bound of its
record, and the queue waits while that bound alone is in the way.

Removals can hold values, through checks and pops. With one margin for all, failing conditional deletions would exclude
cancellations, so there are two.

## Deletion

Raising the horizon to the time of the deletion would permit one range deletion. It would also make the successor refuse
every client whose clock is behind, and would leave the ids that are ahead. Maintenance instead rewrites large records to
their ids, 19 bytes each. Small ones stay until their retention ends, because a rewrite passes through the log.

## Compaction

Deleted ranges are compacted at a tenth of their table. The same rule for trimming would rewrite a busy feed ten times for
each time that it is written. Trimmed bytes therefore count only if the current writes would not replace them within an hour,
or if they are three quarters of the table. The estimate is in memory, so a restart forgets it.
