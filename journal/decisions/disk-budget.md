# One disk budget

## Problem

Each writer estimated the free space in its own way, and each fix added a check to one path. Seven known issues were missing or
conflicting checks. Three ended the process: uncommitted entries, a voter's snapshot, and the flush after an abandoned snapshot.
The common cause was that a measurement does not show what has been accepted and not yet written.

## Decision

`DiskBudget` subtracts the next flush and all reservations from the measured free space. An entry reserves four times its size from its
stamp until the first measurement after its apply, when the size of the flush covers it. A flush therefore needs no reservation, which
matters because RocksDB starts flushes without asking. Each priority leaves a floor to the later ones. Followers report their credit in
heartbeat replies, and reserve again at each append, because several leaders spend the same credit.

The commit path reads atomics. A replica adds to a shared counter once per turn with new entries, and once per apply. A pipeline
writes none until its unproposed bundles exceed 1/256 of the unreserved space. The cost was not measured.

| Option | Result |
|---|---|
| A check in each of the three paths that end the process | Rejected. Two of the seven issues were caused by such fixes |
| Fixed floors for removals | Rejected. Failed checks could then use the space that compactions need to free anything. A floor above that space refuses the first delete beside a foreign file. So removals keep an allowance, and the leader marks the appends that count against it |
| A rate for pops and checks, as before | Replaced by their upper bounds against the credit. The rate was 2 MiB/s with 64 MiB free, and did not bound one range deletion |
| A file preallocated for deletions | Not built. It would help only below 16 MiB of free space, which the node's own writes of growth and repair never reach |
| A replica without space becomes a learner | Not built. It would change the membership on a disk's state. A voter instead reports the size of its copy, and gets a snapshot if that fits in its place |
| A view of one shard, so that a snapshot retains nothing else | A RocksDB snapshot covers the whole database. Ending transfers at every deletion could prevent a repair, so a source ends its part only while its disk is full |

## Counts

| | Before | After |
|---|---|---|
| Mechanisms | 15 | 9 |
| Of these, separate estimates of the space | 8 | 1 |
| Production files that name one, by the same search | 42 | 48 |
| Production lines | | About 580 more: 1,300 added and 720 removed |

The five-level state, the throttle, the minimum for reads, the flush space, the backlog space, the compaction pause, the reclamation lock and
the move pause became priorities or methods of the budget. Expiry grants, the withheld log, the install backoff, log retention, relocation, the
suspension of pacing and placement remain, and read its measurement. Ending a transfer for pinned space is new. The code did not shrink: the old
checks were short because they reserved nothing, and the budget has to be passed to every writer.

## What failed

- The first version never gave the budget to the leader's pipeline. The unit tests and the tests on real processes passed, because they fill a
  follower. The simulator's invariant failed in 4 of 600 seeds. That omission is now the planted bug.
- A copy could take half of what was left, repeatedly, which converges to zero. Copies and preallocation now have an absolute floor too.
- Random runs write only a few kB per second. On disks with 4 KiB free they caught the planted bug in 1% of the seeds, and 1 of 600 failed
  without it, through [Raft states](../bugs/fixed/raft-states-fill-disk.md). A separate kind of run writes 2.5 MB
  of rows. It catches the planted bug in 7 of its 13 seeds below 400.

## Limits

- The catalog file, the log's manifest and the empty frame of a start have no reservation. They rely on the last 1/256 of the floor, 512 KiB by default.
- The sizes of flushes and of range compactions are estimates. A foreign file that takes reserved space can still end a running write.
- A range deletion reserves its worst case: four times the database, and at most 80 MB. With less unreserved space it is refused, which it was not before.
- Pops and deletes are still refused once they have used their allowance, because their records and feed events take space before they free any.
