# Binding tokens to one database, and confirming revocation

## Problems

Each was reproduced on the running program.

- A name keeps its id when it is deleted and created again. The old tenant's token therefore read the new tenant's data.
- A `DELETE` without a revision waited at a paused node, and then deleted the next database of that name.
- A revocation answered `{"revoked": true}` while a region that was cut off still accepted the token.

## Telling databases of one name apart

| Option | Result |
|---|---|
| Remove the name from all tokens on deletion, or compare at the gateway only | A node with a stale copy, or a request that is already authorized, still reaches the new database. This is the planted bug `token-reaches-later-database` |
| A new id for each creation | The tombstone holds the sequence numbers and the UUIDv7 records, which must continue |
| The shard requires the gateway's exact revision | A change of settings would stop every gateway that cannot reach the catalog |
| A creation counter in the descriptor and in the catalog's record | Correct, but it migrates descriptors, log entries, move chunks and catalog records |
| **Each creation starts a new interval of 10^9 revisions** | Chosen. The shard already stores the revision, so no stored record changes. Every existing database and token belongs to interval 0 |

A request of a bound token carries the end of its interval (6 bytes). The leader compares it in two places: the sequencer, and the
one function that answers queries and duplicates. A follower loads the descriptor once more for such a read; that cost was not
measured. Revisions stay below 2^53 for 9 million creations of one name.

An admin token of one name could delete and create it, which restores and test suites rely on. Letting every creator follow the name
was rejected: the old tenant's delayed `PUT` would create the name just before the operator does, and the operator's `PUT` would
succeed on that database. So the token must have made the deletion too.

`PUT` and moves take an optional revision, because a creation has none. The SDKs first send 0, so a creation still takes one request.

## Confirming a revocation

The figures are computed for 1,000 nodes in 9 regions.

| Option | Result |
|---|---|
| Tokens expire without contact to the catalog | Commits must continue while the catalog is down, and safety must not depend on clocks |
| Query every node, as the status survey does | 1,000 links from one node |
| Every node writes to the catalog | 1,000 commits at its leader, each of which returns to all nodes through the feed |
| A field in the periodic report | No new request, but every revocation waits for the configurable interval, 2 s by default |
| **A request in the catalog's feed, answered in each region's reports database** | Chosen. One commit in the catalog, about 110 per control shard, and polls of 9 shards |

A node answers only after its copy is on disk, so a restart cannot revive the token. A stopped node is unconfirmed for the same reason.
For a disk that is replaced by an older copy, see [the check after a start](../bugs/fixed/kb17-revoked-token-returns.md).
