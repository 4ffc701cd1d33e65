# The restart rule

## Problem

Raft assumes that a replica never forgets a vote or an acknowledgment. An empty or rolled-back disk breaks that: in a
prototype on `raft` 0.7.0, such a voter elected a leader that overwrote a committed entry. A node cannot detect a
rollback locally, so every start must be treated as one.

## Options

| Rule | Result |
|---|---|
| Trust the disk | Loses commits (reproduced) |
| Always rejoin as a learner with a new id | Safe, but a whole-cluster restart has no leader to admit anyone. Not built |
| Ask a subset of the voters, raise no term | Diverged in 344 (3 replicas) and 1,664 (5 replicas) of 200,000 schedules of a model |
| Ask every voter; each raises its term; respect the newest log reported | No divergence in 200,000 schedules of that model for each size. Chosen |

The cost: a restart waits for a dead voter, so the leader [removes one early](dead-members.md).

## What the model left out

The model had no membership changes, snapshots, pre-vote or asynchronous fsync. Each needed a decision. They come from
reasoning about counterexamples; not every one has a test that fails without it.

- **Who must answer.** Asking every voter of every reported membership would wait forever for a dead node that was
  replaced. Asking only the newest is unsafe, because an uncommitted membership can lose to a leader of the older one. We
  ask the voters of the newest committed membership and of every uncommitted successor.
- **Whose position counts.** A replica that is a learner in its own log can hold the newest entry after the leader has
  lost its unsynced tail. It never campaigns, so nobody would reach its position. It reports zero.
- **A membership waits for the leader's fsync.** Otherwise a new voter and the replica that later forgets could commit an
  entry while the leader's crash erases the promotion, and no answer would name the new voter.
- **A late vote.** A grant can answer a request from before the restart, which described a longer log. A grant now
  carries the voter's own position, and the candidate checks it.
- **Replica ids are drawn by the joining replica**, and are valid for one membership version. If the leader assigned
  them, a delayed message could give a voter's id to the same node after its disk was erased again.
- **Readmission keeps the data.** A log that has lost a suffix is a valid log for a new id, so it needs no snapshot.
- **A tombstone.** Founders that had left the shard and deleted everything would found it again at their next start. The
  tombstone prevents that, and its membership directs a replica with an old disk to the current voters.
- **Lost replicas are not a majority.** If most voters answer that they have no replica, the shard has either moved or
  lost its quorum, so the round stays open.
- **A log and a store of different ages**, or a crash during a snapshot install, need no rule of their own: the log is
  discarded down to the store's position, which makes it an old disk.

A limit of this rule: a replica with an old disk, a removed replica that never learned of it, and a removed node whose disk was
erased together form an outdated membership with two damaged disks. [Watermarks and the catalog](watermarks.md) now cover that.

## Evidence

`tests/scenarios/random_faults.rs` mixes power loss, restarts, partitions, pauses, stalls, loss, duplicates delayed by up
to 2 s, transfers, membership changes and snapshots with one old or erased disk at a time, on 3 or 5 voters. 5,000
schedules passed. To show that the tests can fail, one part was removed at a time. The random schedules in this table
did not yet include whole-cluster power loss or long round trips.

| Removed | Directed scenarios that fail | Of 200 random schedules |
|---|---|---|
| The whole rule | 8 | 27 |
| The minimum position | 2 | 13 |
| Raising the term | 2 | 28 |
| Repeating the round | 2 | 0 |
| The tombstone | 2 | 1 |
| The fsync before an acknowledgment | 3 | 0 |
| The quorum of a read barrier | 1 | 72 |

A restart of a follower delays commits by at most 33 ms, four fsyncs of 8 ms (virtual time, 40 seeds).
