# The catalog

## Problem

A database lives in two Raft groups: its name in the catalog, its data on a shard. No transaction spans both, a
gateway can crash between the two writes, and several gateways can act on one name. In addition, 60,000 databases
must be created in seconds from 300 ms away, and commits must not depend on the catalog.

## Order of the two writes

Only the last option was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| Catalog, then shard | A crash leaves a listed database that does not work, or a deleted one that keeps its data. Nothing records the unfinished work |
| Shard, then catalog | Safe for a new name, except for an orphan. Wrong for updates: two gateways send different settings under the same revision, and the shard and the catalog can pick different winners |
| Pending record, shard, confirmed record | Chosen. One more round trip and twice the feed volume, for one procedure that covers creation, update, deletion and recreation, and that any node can finish |

A move fits the same procedure as one more pending state. Until moves exist, `plan_recreation` refuses to recreate a
deleted name elsewhere, because only the old shard knows its last sequence number.

## Bulk creation

Ids and round-robin positions come from atomic additions, so parallel calls do not conflict. Hashing names to shards
would save that round trip, but popularity follows creation order, and a hash can put the few hottest databases on one
shard. Each step runs for all names at once, in windows of 20,000 operations or 4 MiB, with 100 records per bundle (the
check limit).

These times were measured with a temporary in-memory `ClusterClient` on a virtual clock: 300 ms to the catalog and to
every shard, with no loss, bandwidth limit or processing time. They count round trips, and are lower bounds for real
processes.

| Case | Virtual time |
|---|---|
| 1 database | 1.5 s |
| 60,000 in one call | 2.7 s |
| 6 parallel calls of 10,000 | 1.5 s |
| 8 parallel calls of 1,000 overlapping names (1,259 distinct, and 1,259 reported as created) | 4.3 s |
| Bootstrap and first copy, with 27 and with 999 nodes in the topology | 1.2 s and 3.0 s |

In the same program, a copy of 60,000 databases took 11.7 MB of requested heap and 3.3 MB stored. Cancelling a creation
or deletion at each 100 ms offset always ended with as many live databases on the shards as the catalog listed. The
program also found a wrong guess: the first layout used raw byte keys, which bundle validation rejects as invalid tuples.

## Stale copies

- **No negative cache.** It would answer `database_not_found` just after a creation on another node. Misses are batched
  instead. A caller never joins a read that is in flight, because that read may predate the creation.
- **No invalidation on deletion.** The name keeps its id, so the shard's answer is right for any stale hit.
- **A paged snapshot is installed together with the feed events that cover it.** Installing the pages first and
  replaying the feed afterwards would revive, for a moment, a token that was created and revoked during the read.
- **The file's header records the committed length.** With per-frame checksums alone, damage to a frame looks like an
  interrupted append, and the surviving prefix could revive a revoked token. The cost is a second fsync per append.
