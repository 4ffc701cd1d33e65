# A purge and an erasure of a range left the claimed entries of its queues

**Found by** a model-run test of the known caveats.

**Symptom.** After a bundle with a `purge_range` and an `erase` of a player, the claimed entries of that player's queue were still live rows. A later `claim` returned them.

**Cause.** A claimed entry has the key `["$claim", N, ...prefix, END_MS, ...rest]`, which is outside the range. The erasure removed it from outcomes, but changed no key.

**Fix.** From cluster version 8, a purge also removes the leases whose keys before the claim lie in both its range and an `erase` of its bundle (`evaluator/lease_removal.rs`).
One seek per value of N finds the depths in use. The leases of the queues that the range covers are one range per depth: the first 1,000 are deleted, and each further range becomes a purge of its own.
The leases of a queue that a bound divides are visited and filtered, because `END_MS` precedes the rest of the key. So are leases that were claimed from other leases.

A purge alone stays as it was. The manual of `3fea47d4` limits it to "the keys that its range held", so a program may purge a backlog and still acknowledge its claims.

| Rejected | Reason |
|---|---|
| Only deletions | A queue with over 10,000 leases would reject the bundle |
| Only purges | A divided queue would need one for each `END_MS` |
| A purge with a filter | A scan of its range would pass the purged rows, which the index of a purge exists to prevent |

**Cost.** The acknowledgment of such a lease fails its check. Such a bundle lists at least one range, and reserves disk space like a `delete_range`.
It gets `result_too_large` if it divides queues with over 10,000 leases; separate bundles for the purge and the erasure then behave as before.
The purges of leases can take the unfinished purges of a database beyond their limit, by at most twice that limit.

**Tests.** `crates/kuroshio-pipeline/src/tests/lease_removals.rs`, which also compares random bounds and depths with the checker's model. Every second purge of the checker's generator now comes with an erasure.
