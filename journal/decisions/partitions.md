# A database larger than a disk: partitions behind two write buffers

This entry replaces [remote values](large-databases.md). It covers the design and the owner's side; [the driver and the fetcher](checkpoint-driver.md) have their own.
All tests and figures are model-run. (E) marks an estimate.

## The problem

A database had to fit on one node. The customer's largest has about 700 GB, and some 30 databases, a third of the data, fit on no machine with 25 GB. A commit must keep its one
round trip and its gapless number, so a database keeps one sequencer and one log in any design.

## The options

The case is 690 GB with 7,000 commits/s on uniform keys. Triples are for rows of 64 B / 1 KB / 100 KB. All cells are (E).

| | Remote values | Pages of 32 KiB | A log stream to ranges | Sorted files | **Partitions behind buffers** |
|---|---|---|---|---|---|
| The owner's index, GB | 690 / 43 / 0.4 | 2.1 / 2.1 / 0.7, and filters of 13.5 / 0.8 / 0 | 0 | 13.5 / 0.8 / 0 | **0** |
| Bytes replicated per updated byte | 1 | 40 / 20 / 1 | 1 | 15 to 40 | **1** |
| Fetches per cold get; set; add | 1; 0; 0 | 1; 1; 1 | 1; 1; 1 | 1 to 3 | 1; 1; 1 |
| Fetches per scan of 100 | 100 | 1 / 4 / 100 | 1 | 1 per level | 1 |
| Garbage collection | Per value | Per page | Per version | Per file | **None** |
| New replication protocol | No | No | Yes | Yes | **No** |

- Remote values, the earlier choice, hold neither the 64 B nor the 1 KB case.
- Pages fail on random updates. With a buffer of 8 GB and the best eviction order, a model rewrote 145 MB/s for rows of 1 KB. Pages of 4 KiB cut the factor to 3.8, and need 17 GB of fences.
- Partitions pay a fetch even for a blind set, because the quota and the deadline index need the old row.

## The decision

The database's shard, its *owner*, keeps the sequencer, the log, the feed, the records of UUIDv7s and the latest writes. Rows, deadlines, string ids and the index of purges form one key space,
whose ranges are hidden ordinary databases. The state is the active buffer over the frozen buffer over those partitions. A checkpoint freezes the active buffer, writes it out and drops it.

1. A frozen buffer never changes. A freeze and a drop are batches without a sequence number.
2. Each bundle to a partition checks and advances its control row, `(checkpoint id, cursor or complete, range)`.
3. A fetch is accepted only if that row covers its keys, and is `(base_id, complete)` or has `frozen_id`. The ids **and the map** are those of the reader's own snapshot.
4. A drop needs all partitions complete, and unchanged `frozen_id` and `map_version`.
5. So does the installation of a map.
6. If the required fetch of a stamped bundle fails, its number becomes an empty system bundle, and its id gets no record.
7. An emptied system bundle voids the plan of its maintenance run. Otherwise a cursor passes keys that were not removed, and purged rows reappear.

During a flush, a partition differs from the previous checkpoint only in keys of the frozen buffer, which hides them from every reader that has `frozen_id`. All other readers are refused.
So `PartitionedSnapshot` is an ordinary snapshot, and no operation has a second implementation. A spike showed this with 86 changed lines, and a model of the protocol had no violation in 10,000 seeds.
Two of the spike's first attempts failed, and became rules: a repeated maintenance scan had consumed its input, and silently lost purges; and a flush without a cursor completed over lost commits.

## What changed while building it

- **The map has holes,** in which the base is empty. The first checkpoint, appended keys and the removal of empty partitions are then one case. In return the map is no longer only a hint, so a reader loads it from its snapshot.
- **The pipeline freezes by itself,** by size, by age, or when a purge or an erasure has ended. It derives the id from its epoch and batch. An id from the driver could have been replayed by a delayed request after a loss of commits, and so have named two buffers.
- **A checkpoint's batches bypass the sequencer.** They commute with bundles, and a drop must not wait behind the bundles that a full buffer holds up.
- **A task that lacks a record is parked with its snapshot,** and runs again from its cursor or from its start. The snapshot frees the records that the last attempt did not read, so no task needs its own eviction. After a miss, a task reads its other
  known keys and ranges only to request them, which gives one round.
- **Bundles load their named keys before the stamp.** A queue model with fetches of 2.5 ms and 2% slow nodes gave an added commit delay (p50 / p99) of 81 / 102 ms after the stamp, 10 / 68 with hedging, and 3.5 / 12 before it.
  The plan had a separate cache with control rows. The overlay's tickets, which the loads of ranked sets already used, do the same.
- **Hidden ranges.** The store's live scan cannot read a buffer, because an expired row there still hides an older one. So a merged scan passes every marker, and fetches the rows behind it. It remembers the ranges in which the lower layers show nothing.
  There it reads only the active buffer, whose markers count as expired, so the store's index of gaps skips them. Behind 44,000 popped rows, the first read takes at most 30 rounds and later ones one.
  Maintenance needs the same: each run over rows with one deadline starts at that deadline again. The ranges belong to a checkpoint, so after the next freeze they still save the fetch.
- **Preloads and reads run in slices on the event loop.** They cannot share a job, because one failed partition would fail them all, and as single jobs only eight would run at a time.
- **Each scan lengthens its own pages,** fourfold. The first version grew them with the rounds of the task, so the later ranges of a read fetched 4,096 rows each. Review found this and the previous point; neither gain was timed.
- **Followers fetch too,** and keep 4 MiB of records per shard by checkpoint id. What a key held at a checkpoint never changes, so nothing invalidates them.
- **A deletion takes one range deletion per table,** because ten sections would have slowed every shard.
- **The descriptor has tagged optional fields** (version 8). It keeps the earlier form unless it has a new field, so the encoder needs no cluster version.

Two bugs appeared only under random schedules. A preload that started in the completion of a job cached a store snapshot between two turns, so a later task read a state before the applied one (1 of 400 seeds); an assertion now excludes that.
And the freeze by age, first timed like maintenance by the quorum's clock, was lost or an hour late in 3 of 1,100 seeds of the simulator. It now has a monotonic timer.

## Measurements

**Databases without partitions** (`benches/leader_loop`, three alternating runs on 3 cores of a busy shared machine, µs per bundle in the loop):

| Workload | Before | After |
|---|---|---|
| Hot key, batches of 1 | 4.37, 5.06, 4.20 | 4.28, 4.20, 4.34 |
| Purchase | 2.21, 2.10, 2.15 | 2.19, 2.09, 2.16 |
| 2,000 databases | 8.59, 9.13, 9.35 | 9.35, 8.83, 7.98 |

**One database, with and without partitions.** One region of 8 nodes, each pinned to one core with `memory_mib = 512`, an fsync of 2 ms, and `max_local_database_mib = 16`, which gives a checkpoint every few seconds.
All nodes hold partitions, the owner's too. Each figure is one run of 15 s on the shared machine, without a violation or an unanswered request. Latencies are p50 / p99 in ms.

| Workload | Commit, local | With partitions | Read, local | With partitions |
|---|---|---|---|---|
| `rewards.toml` with 400,000 keys, 6,000/s | 4.4 / 6.4 | 7.7 / 102 | 1.8 / 3.7 | 4.8 / 61 |
| Sets and scans of 50 rows, 3,000/s | 4.6 / 10 | 5.4 / 14 | 2.5 / 9.2 | 3.7 / 13 |
| `leaderboard.toml` with 600,000 members, 4,000/s | 4.7 / 11 | 6.0 / 23 | 2.2 / 8.6 | 3.9 / 17 |
| A growing queue of 1 KB entries: 3,250 pushes, 1,250 pops and 500 peeks per s | 4.7 / 10 | 6.2 / 106 | 2.4 / 8.7 | 4.6 / 106 |

The leaderboard's run with partitions precedes the fixes below, and its conversion was still being flushed. The others precede the slices and the page lengths above. In the run of rewards, the database moved to another shard;
an earlier one, during the flush of the conversion, had commits of 6.5 / 320 ms. **So the target of 15 ms more at p99 is missed for rewards and the queue in this set-up.** I have not found the cause. Flushes and compactions on the single cores
are the first suspect, because the scans, which write the least, had no such tail. The leader's CPU time per cold key was not isolated, because its node also drives the flushes and holds partitions.

**The queue was the worst, and first collapsed:** commits took 176 / 3,019 ms, and reads 9,634 / 16,327.

1. My first guess was that reads lost their hidden ranges, at each change of the layout and whenever a later snapshot extended one. Both happened, and are fixed, but a smaller set-up (4 nodes on 3 cores, 4,000/s) still read in 4,219 / 8,454 ms.
2. The profile showed the partitions copying rows. Each read fetched the rows that had been popped while the previous one waited, so one slow fetch made the next larger. The pages in which a scan meets removed rows are now shared, so that one large
   page serves many reads. The smaller set-up then read in 5.6 / 65 ms.

**Checks.** The pipeline's oracle offloads half of its seeds, and a third of those fail 10% of the fetches. It passed 3,900 seeds, and the simulator 1,200, on the final code. The tests of eleven features run a second time, offloaded (`tests/offloaded.rs`).

**Planted bugs.** The simulator finds seven by seed 31. It finds neither a kept plan (rule 7) in 1,350 seeds nor a maintenance scan that resumes its consumed input in 250; the pipeline's oracle finds them at seeds 316 and 12, and so does a scripted test.

## What remains

- **The p99 of commits during flushes, and the leader's CPU time per cold key,** need a run in which the owner has its own machines.
- **Pops, range checks and the paths of ranked sets fetch after the stamp,** so a dead partition delays all commits once, by 250 ms. A preload could rehearse a score's path as `ScorePrefetch` does. A range needs the overlay to hold back its evictions first.
- **A blind set fetches the whole old value,** though it needs only the size and the deadline. With rows of 100 KB, a partition should return a prefix and the length. The same would shrink the pages behind markers.
- **A new leader, or a follower that reads rarely, fetches a queue's popped rows once,** up to one checkpoint's worth. A pop could instead store its range in the buffer.
- A string id and the bundle's keys take two consecutive rounds. The leaves of a list of ranks take one each.
- The size of a buffer counts every write, so a hot key freezes it early, and the owner's size for placement is an upper bound.
- **`AttachPartitions`** (the direct restore) is one more `CheckpointStep` in `database/checkpoints.rs`. While the database is loading and empty, it creates `BufferState` with the given `base_id` and map, and sets `size_bytes`, `row_bounds` and
  `preset_sequences`. Its batch must empty the overlay as a deletion does, because coverage and cached absences would hide the new rows. A row's value in the base is `Row::encode_into`, under `Section::Rows.build_base_key`.
- **Standbys** need no new step. The driver already waits before an installation and a drop, and may wait for the standbys there. "Unprotected" is one more field of `BufferState`.
- A sorted run that is ingested into a database with partitions must go to its active slot, and count in `active.size_bytes`.
