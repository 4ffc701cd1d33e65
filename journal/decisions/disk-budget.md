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

- The manifests of the log and of RocksDB, the watermark files and the empty frame of a start have no reservation. They rely on the last 1/256 of the floor, 512 KiB by default.
- The sizes of flushes and of range compactions are estimates. A foreign file that takes reserved space can still end a running write.
- A range deletion reserves its worst case: four times the database, and at most 80 MB. With less unreserved space it is refused, which it was not before.
- Pops and deletes are still refused once they have used their allowance, because their records and feed events take space before they free any.

## Rules and parameters at `230ec7ec`

### The disk budget

A failed write ends the process, so every writer first reserves its space from the node's `DiskBudget` (`kuroshio-budget`). The *unreserved space*
is the measured free space, less the size of the next flush, less all reservations. Used space stays reserved until the next measurement.

| Writer | Reserves | Without a reservation |
|---|---|---|
| A bundle, and then its entry on each replica | Four times its size. Until evaluation, that includes a bound of what it returns or deletes | The leader answers `disk_full`. A follower drops the append, and gets it again |
| Each write to the log, including Raft states and memberships | Its size, for which it may use the reservations of entries | It waits, as on a stalled disk |
| A chunk of a snapshot | Twice its size | The install pauses |
| RocksDB's own compactions | The largest one of each table | They are disabled for that table |
| A range compaction, a rewrite of blobs or history, a relocation in the log | The estimated copy | It waits. A history segment gets holes in place of its dead records |
| The next log segment | Its size | It grows with its frames |
| A flush | Nothing: its entries did | It waits if a foreign file has taken its space |

Each `DiskPriority` leaves space to the later ones, in the order of the [runbook's table](../../docs/operating/runbook.md#full-disk). Followers report
what each priority may still reserve, and a leader admits a bundle only if it fits on every reachable replica.

### Full disk

The **reserve** is `disk_reserve_mib` plus the space that compactions may need: one more copy of the node's permanent request
ids and deadlines, up to 1.6 GiB of its data, and up to 2.3 GiB of its history. `kuroshio_disk_reserve_bytes` is the sum.
The **margin** is the least of `disk_reserve_mib`, 10% of the file system and 4 GiB, and at least 32 MiB.

| Free space | The node |
|---|---|
| Within `disk_reserve_mib` of the reserve | Has its replicas moved to nodes with more space, if there are any |
| Below the reserve | Makes every shard of which it has a replica refuse bundles that can grow a database: HTTP 503 `disk_full`. Reads, deletes and pops work. A replica that lags [catches up only if that fits](../../docs/internals/replication.md) |
| Under half of the margin beyond the space for compactions | Pauses the removal of expired keys. They are absent, but keep their space and have no feed event yet. Each `delete_range` removes up to 10,000 of them in its range |
| Under 32 MiB | Pauses every snapshot, and a backlog that does not fit as a whole. Its other shards go on |
| Under 16 MiB, or removals have used half of the margin with their records and feed events | Also refuses checks and pops |
| Under 8 MiB, or they have used three quarters | Refuses all bundles and cancellations, and pauses purges. Reads, changes of settings and deletions of databases work. Under 8 MiB, a strong read of a newly expired key gets `disk_full`, because it needs a log entry |
| Under 1 MiB, which only a foreign file causes | Accepts no entry, and under 512 KiB casts no vote. It exits if a write fails. No acknowledged commit is lost |

These sizes exclude [what accepted writes still need](../../docs/internals/storage.md#the-disk-budget), and are lower with a margin under 128 MiB.
A `delete_range` also needs 40,000 times the longest key that its database has held, and at most four times its size. That key counts as 2 KiB in a database from before the upgrade. If something else has used the reserve, removals may write an
eighth of the free space. If a flush of the recent writes does not fit either, no space returns until step 1.
Growth resumes within a second of the space returning. In order of speed:

1. Enlarge the file system, or delete `data/corrupt-*` and foreign files. Never delete anything in `data/log` or `data/store`.
2. Delete a database. Its space returns within seconds if it was a tenth of the node's data or more. A node that sends a snapshot keeps it until that ends, or on a full disk for 10 s.
   About 20 bytes per UUIDv7 stay for `request_retention_ms`.
3. Delete keys or `purge_range` them, **and** lower the database's `feed_retention_ms` or `max_feed_bytes`: the feed keeps a copy of recent values.
   A purge also removes the expired keys of its range. Begin with large values: the removal of small ones first takes more space than it frees.
4. Add a node. If only one node is full, stopping it also lets its shards grow again, with two replicas.

A node with no space at all cannot start. Use step 1, or, if its shards are healthy on the other nodes, empty its `data/`.
