# Copies of a database compare their histories

## Problem

A move trusted generations, cursors and revisions, which a shard on old disks issues again. Model-run tests showed 13 failures after a rollback. Moves joined two
histories, freed the only copy of later commits, hid a second copy, gave one tenant another's rows, or left a name unusable while `status` was healthy.

The simulator had no such fault, because a rollback of a whole shard is outside the fault model. Its scenarios `rollbacks` now take images of the catalog, the source and
the target, in all 7 combinations, at every step of two moves, of a creation and of a restore. `ROLLBACK_VARIANT_COUNT` multiplies the runs per step.

## Options

| Option | Result |
|---|---|
| Abort a move if the source's term shows an accepted loss | It misses machine images, and aborts at every later election |
| One random id per export | It misses a rollback to the middle of the export, which keeps the id |
| A new id per leader, and a new import for each | An election after the seal would stop the database for a whole copy |
| **The last batch of each epoch of the export** | Chosen. It is Raft's log matching with random terms. It counts batches, because a trim takes one without an event |
| Compare two copies through the feed | It fails once the feed is trimmed, as every accepted loss does. It remains for older commits |
| Compare their commit times with the time of the move | A wrong clock would free a copy with commits of its own |
| The last *event* of each epoch | A resumed source expires keys at once, so every database with TTLs would wait for the operator |
| **The last commit of each of 8 epochs, and an id of the creation** | Chosen. If neither it nor the feed proves that one copy has the other's commits, both are kept |

A copy yields only to a higher generation, which `Reclaim` first gives the other copy. So two leaders that decide at the same time cannot free both. The same step ends a
seal whose target is lost, and removes a pointer of a cycle. Each decision uses `Inspect`, which passes a read barrier: a deposed leader's answer could show a cycle or a second copy in a healthy cluster.

## What went wrong

- A tombstone whose target had lost it could not move again, so the name could not be created in another region. The deletion is now sent again first.
- The leader of a stray copy marked the routed one again just after `select-copy`. It now reads its own copy a second time.
- A batch that is written in parts had its whole lineage in each. After a crash between two parts, that named a commit that never existed, and a later move was not released. One of the first
  1,000 random seeds showed it. An assertion now makes the pipeline's model test fail without the fix.
- The first scenarios lacked the gateways' lease renewal, without which a copy of the catalog at the same sequence number is never compared.

## Costs

- Descriptor version 7 adds about 25 bytes to each batch, and 12 for each further epoch, up to about 110. Each copy of a header allocates. Neither was measured.
- A release takes one more round trip, and so does a transfer that is resumed. The pause of commits is unchanged.
- Each node that leads a tenant's database scans its copy of the catalog every 30 s.
- A stray copy whose last commit is older than 8 epochs of the other, and trimmed from its feed, stops the database until `select-copy`, although it may have nothing of its own.
- A source cannot take the database back until it is released.
- Before cluster version 8, only the condition of a deletion is fixed.

## What remains

- [Both sides of a lost move commit](../bugs/open/both-sides-of-lost-move-commit.md) until they reach each other.
- A release trusts the generation if the target has had 8 further epochs with commits.
- The rejected copy of a selection keeps its disk space, and refuses a move to its shard.
- Only the catalog has names, so [an operator names](../bugs/fixed/lost-creation-hides-database.md) a database whose first creation it lost.
