# Continuing after a loss of commits

## Problem

An operator can resume the catalog or a shard from old disks, by the override or by deleting the [watermarks](watermarks.md). Other nodes, other shards
and backups still hold the lost history. Model-run tests showed five wrong answers; the `bug-*.md` files that link here describe them. Reading the code
showed a sixth: the repetition of a lost move had the same number, so its target's obsolete copy counted as the result, and later commits were lost.

## Options

| Option | Result |
|---|---|
| The override writes an epoch | Not built for the catalog, because a deletion of the watermarks runs no command. Tenants' feeds [have one](../bugs/fixed/feed-position-survives-lost-commits.md) |
| Compare the term of the last event | Not built. The old disks elect the same term again |
| Read the last event again after each page | Not built. It adds a round trip to every change, and an idle catalog has trimmed that event |
| A digest in every commit | Chosen. Each page proves that it continues the copy, also between peers |
| The digest alone | Failed in the test of moves: a gateway knew lost routes only from strong reads, because its feed was interrupted. Those records are now checked too |
| Move the copies back | Not built. Event logs, stored copies, the choice of peers, suspended tokens and confirmations all assume that sequence numbers increase |
| Move the catalog forward by 2^32 | Chosen. All those holders are then merely behind |
| The time in seconds in a database id | Failed 1 of 8 runs, in which the whole resumption took less than a second. It is now in milliseconds |
| Create or delete a missing database unaided | Not built. The first hides a loss, and the second would destroy the data if its disks return |
| A creation takes the incarnation after a lost one | Withdrawn. A repeated creation then [deleted confirmed rows](../bugs/fixed/repeated-creation-deletes-rows.md) |
| Delete the database of a pending creation whose shard is ahead | Withdrawn. The catalog may have lost only the confirmation |

## Costs

- A database id takes 9 bytes in messages and entries, instead of 3. A commit to the catalog has two more mutations.
- A new leader describes each of its databases once, at 1,000 per second.
- A move, a creation after a deletion, and a creation that changes nothing each take one more round trip to a shard. The last waits at most 2 s for each silent shard.

## What remains

[Lineages](lineages.md) have since ended the rows on moves and unused copies.

| Holder or identifier | State |
|---|---|
| Token ids and secrets | Random. A lost revocation is lost, and must be repeated |
| Node, region and shard ids | Kept by the node that finds the mismatch. [Shard ids](../bugs/fixed/resumed-catalog-reuses-shard-id.md) are random. Region and [node ids](../bugs/fixed/resumed-catalog-reuses-node-id.md) repeat only if the cluster directory is old too |
| Sequence numbers of a tenant | `--accept-data-loss` [skips them](../bugs/fixed/feed-position-survives-lost-commits.md). Otherwise they repeat, but positions and versionstamps [name their history](named-histories.md) |
| A node that has not compared its copy yet | It uses lost routes for about a second, or while it is cut off, so a commit can reach [the target of a lost move](../bugs/fixed/commit-reaches-copy-of-lost-move.md) |
| A lost record that a node knew only from a strong read, stored, and loaded after a restart | It stays until the next snapshot, if no other node finds a mismatch |
| Disks from the middle of a move that later finished | The source serves gateways that have the old route |
| A target that resumes from between a departure and a return | Both shards forward to each other, and the database is unavailable |
| Unused copies, and databases whose first creation the catalog lost | They keep their disk space |

## Rules and parameters at `230ec7ec`

### The operator's view

After `--accept-data-loss`, or a start on old disks without their watermarks, the catalog and the shards [reconcile themselves](../../docs/internals/control-plane.md#after-a-loss-of-commits).

1. Run `kuroshio cluster confirm` before clients return. It also restores the token fences of the shards. Until a node has confirmed, it may use the lost tokens and routes, so that both shards of a lost move commit.
2. If the catalog lost commits, repeat the revocations, rotations and removals of nodes since the time of the disks.
3. Consumers of feeds get `feed_trimmed` for a lost position. If `--accept-data-loss` may have lost commits of a shard, all of its databases also skip 2^32 sequence numbers and trim their feeds.
   Otherwise a shard issues the lost numbers again, so restart the consumers that store sequence numbers from a new read.
4. Back up to new locations where `backup` refuses the earlier ones, as for every database that has skipped numbers. Those still restore.
5. If `status` names a database with diverged copies, it refuses requests until `kuroshio cluster select-copy NAME SHARD`. The other copy keeps its data. To compare them, keep
   clients away, and select and back up each in turn.

| Lost change | If the shard lost it | If the catalog lost it |
|---|---|---|
| First creation | The database is listed but not found, and within seconds `status` names it and the leader logs `a database is missing from its shard`. `db create` makes it exist, empty; `db delete` removes it | The name is free. The rows stay on disk, unreachable |
| Settings | They are sent again. A restore or import whose end was lost is incomplete again | They are read from the shard |
| Deletion | It is sent again | The database is listed but not found, until `db create` or `db delete` |
| Creation after a deletion | The database is empty | The database is listed again, with its rows |
| Move | At the target, like a first creation. The source keeps an unused copy | The catalog follows the source. If that lost the move too, it yields to the target, provided that the target's feed still has its last event. Otherwise the copies have diverged, unless the target has no commit of its own |
| New node, region or shard | | Its record is restored from another node's copy, so start all nodes before you add any. `add-node` refuses a region that has the id of a lost one. A node whose record no copy has serves no database; add it again |

A move to a shard with an unused copy of the database is aborted after 60 s. Repeat it, which draws a shard again.

### Reconciliation

The catalog or a shard can [resume from old disks](../../docs/operating/runbook.md#after-a-loss-of-commits) while other nodes know later changes.

| Holder of the lost history | Rule |
|---|---|
| A node's copy | Each commit adds a random number to a **digest**. A node compares it with each page of events, and with the catalog every second. On a mismatch, it writes back the nodes, regions and shards that only its copy has, and makes the catalog skip 2^32 sequence numbers. Every node then reads the records again |
| Database ids | The high bits are the time of the allocation in milliseconds |
| Node ids | `add-node` also skips those that only the cluster directory knows |
| Shard ids | A new shard gets a random one of 7,488 ids |
| Versionstamps | They end with the id of their epoch, a random 16-bit number that each leader draws |
| Feed positions | A position has the commit time and the epoch id of its event, which the serving replica or gateway compares with its own |
| Sequence numbers | If `--accept-data-loss` resumes a shard without a known commit or without a quorum, the term also rises by 2^32. Each database of the shard then skips 2^32 sequence numbers and trims its feed |
| Confirmations | A report must also have the time of the request |
| A shard | Its leader compares 1,000 databases per second with their records, after its election and after such a skip. The later revision wins. A request for a later incarnation is `unavailable` until the earlier one is deleted |
| The target of a move | A new move has a higher number than any that the target knows. The target's leader finds a copy whose record names another shard, and compares the two by a feed position (`lost_moves.rs`) |

The rules for ids and confirmations assume that no clock was ahead by more than the age of the disks.
