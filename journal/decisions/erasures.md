# Erasures

**Problem.** A failed check, a pop and a claim record whole entries, and the record of a string id lasts as long as its database. A deleted player's
document therefore stayed readable through a lookup. The purchase recipe uses exactly that pattern.

## Finding the records

| Option | Verdict |
|---|---|
| An index from keys to records | Rejected without a trial: each recorded value would cost a store write, and each trim a deletion |
| A permanent list of erased ranges that lookups apply | Rejected: the bytes stay for ever, and the list only grows |
| The outcome waits for a scan of all records | Rejected: millions of records outlast any request timeout, and the scan would have to survive a failover anyway |
| **The descriptor lists the range until a background sweep has rewritten the records; lookups apply the list meanwhile** | Chosen |

An erasure is a mutation, so dedupe, speculation, quotas, the disk priority of deletions and both SDKs' retries apply unchanged, and one bundle can purge and erase.
The sweep's cursor is in the descriptor, so it continues after a failover or a move. It takes the turns of purges: about 1 MB per run and 50 MB/s per shard, where a record
counts 192 bytes more than its size. One sweep serves all erasures that precede it. They share the limit of 100 unfinished ranges with purges, because every batch stores them.

## Counters and scores

Their results are bare numbers, and a lookup has no bundle from which to take the key. Erasing every number would destroy other players' outcomes, and erasing none would leave
balances. So a record now holds the key of each such result: its length and 1 byte, and 2 more per record. That is the only cost on the commit path. Records of `08ba9a9b` lack the keys,
and keep their numbers. A patch returns nothing, so it needs no key.

## Races

- A record that is committed and not applied is answered from memory. Each joining copy applies the committed list, which cannot have dropped a later erasure yet.
- A lookup's snapshot lies between the applied and the committed state, so its filter is the union of both lists.
- A retry that follows the erasure can join a lookup that preceded it. That lookup is repeated if an erasure has committed meanwhile.
- A run that also trims must not write the trimmed records again, so the sweep starts after the trim's end.

## Restores

The export feed carries each erasure with its sequence number, and a restore repeats them after its last record. The number is needed because a snapshot page may hold
a record from after the erasure, which must keep its values. Backup files are never rewritten.

## Figures

One run on 3 nodes, on a 32-core machine with a load above 60. The database had 2,000,000 string ids, each with a failed check of a 100-byte value, and the erasure covered a tenth of them.

| Figure | Value |
|---|---|
| The erasure's commit; the next lookup of the last record was already erased | 2 ms |
| The sweep | 34 s, or 60,000 records/s |
| p50 and p99 of sequential commits before the sweep; during it | 2.7 and 8.9 ms; 3.5 and 18.3 ms |

## The checker

An answer must lack a value once a later erasure of it is known to be durable, and may lack it once one was sent. The planted bug `sweep-finishes-later-erasures` fails 6 of 250 seeds.
Three other checks assumed that an outcome never changes, and reported false violations: the retries on a restored database in `kuroshio verify`, the simulator's lifecycle workload, and the
inference of a lease's end, for a claim whose only answer was erased and whose feed event was trimmed. The first 500 seeds showed none of them.
