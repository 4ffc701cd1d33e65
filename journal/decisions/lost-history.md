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
