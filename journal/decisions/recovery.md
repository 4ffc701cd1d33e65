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

## Rules and parameters at `230ec7ec`

### Restarts

A node cannot always tell its disk from an old copy. So a replica that starts takes no part in Raft until **every** other voter
has answered it and raised its term. It then neither votes for nor campaigns with a log older than the newest reported.
While the number of voters is even, the learners must answer too, because only a learner may know of its promotion.

| Situation | Result |
|---|---|
| Ordinary restart, old disk, or a log and a store of different ages | The replica recovers and catches up under its id |
| Whole-cluster restart | Recovers unaided once every voter is up |
| Empty or corrupt disk | The leader removes the lost replica, adds the node as a learner with a new id, and promotes it |
| A voter does not answer, and the rest has a quorum without the restarted one | After 3 s the leader readmits it the same way. It keeps its data |
| One of two voters has an empty or corrupt disk | The other asks all remaining members, unless it was the last leader. If its log is the newest, it replaces the lost id with a new one on the same node; if it has restarted itself, only after the operator's confirmation. Commits resume once that replica has caught up, so each is on two disks |

### Dead members

So that a restart need not wait for a dead node, the leader removes a member that does not answer, but never below two voters.

| The member | Is removed after |
|---|---|
| Is in the leader's region, and its [connection failed](transport-redundancy.md#rules-and-measurements-at-230ec7ec) | 1 s |
| Is in another region, and acknowledges no packet | 3 s |
| Is silent in any other way, or its node's log completes no pending write | 10 s, also across changes of the leader |
| Does not answer while a voter stops gracefully; completes no fsync then | At most 1 s; 3 s. The stopping voter waits until every member has done both or is removed |

The node stays in the target, and `unhealthy_members` names it. It returns as a learner with a new id, keeps its data, and catches
up from the retained log. A stopping node joins no shard, and a learner is promoted only after a heartbeat reply that reports no stop.

### When a shard waits

| Failure | The shard waits for |
|---|---|
| A second voter goes down before the first is removed, which takes up to 5 s after a death and 13 s after a silence | Both nodes |
| A second voter goes down after that | The second node. The removed one cannot take over, even if it returns |
| A voter restarts beside one with an empty disk, while the catalog changes the members | Every target node |
| A sole voter restarts | The other target nodes. If there are none, the catalog, which confirms that the shard has not grown |
| The whole cluster stops, also gracefully | Every voter |
| A voter restarts without its watermarks, or beside one with an empty disk | The [remote watermark](../../docs/internals/replication.md#remote-watermarks) |
| One of two voters restarts, and the other has an empty disk | `force-recovery --confirm-current-disks` |
| The disks of all running voters lack commits | The disk that has them, or `force-recovery --accept-data-loss` |

`waiting_for` names the node, and `missing_evidence` anything else. Start the node, with an empty disk if necessary, or use [`kuroshio force-recovery`](../../docs/operating/runbook.md#lost-quorum).
An override that produces no leader within 7 s expires, and the replica requires every answer and commit again.

A sole voter whose shard has further target nodes serves reads, and refuses commits, cancellations and incoming moves with `unavailable`.
Only the system databases commit, because the addition of a second voter may need them.

### Damaged disks

- The rule covers old, empty or corrupt disks on a minority of the voters, or on one of two. Each counts until its replica is ready again. A disk of a node
  that has left the shard counts too, until that node is ready, because it directs a replica with an old disk to the current voters.
- The survivor of two voters waits for a removed member if it does not know that removal to be committed, as after a power loss just then.
- A shard that has lost the disks of a majority of its voters does not resume, even with the override. Only `--accept-data-loss` starts [another history](../../docs/operating/runbook.md#after-a-loss-of-commits) from what remains.
- Every answer carries the shard's record from that node's copy of the catalog. A replica does not resume under a membership of
  which the record shows a member to have left. If a voter is lost and the record has a later target, all its nodes must answer.

### Remote watermarks

An image of a whole machine has old watermarks too. So each leader also writes its committed position to the control shards of the home region and
of the preceding region (for the first region, the following one). It does so every `placement.interval_ms` (2 s) while the position changes, and
within 200 ms of an election. No commit waits for that.

A restarted replica reads both, and treats the higher like its own watermark. It waits for the result if a voter is lost or absent in an
override, or if it has no local watermark:

| Shard | Waits until |
|---|---|
| A control shard, the catalog, a region-survivable shard, or any shard in an override | Both control shards have answered, for at most 3 s |
| Any other | The same, and at least one has answered |

[Some losses remain undetectable](../../docs/concepts/guarantees.md#limits-of-recovery).

### Readiness

A replica is **ready** when it has applied a commit index that it heard from a leader since it started or was last isolated, and has
heard from a leader within two election timeouts. It must be a voter, or a learner whose [promotion waits](../../docs/internals/replication.md#membership) for another node,
and the leader must not be removing it as a [dead member](../../docs/internals/replication.md#dead-members), or have lacked its replies for 5 s.

A node is ready when all its replicas are, and its copy of the catalog is known to list all its shards. After each start it compares the version of
its topology with the catalog's. If the catalog does not answer within 3 s, it uses the highest version that the nodes of its region have written to the
control shard. While neither answers, a restarted node serves requests but is not ready.

`/readyz` also succeeds on a node that is only **serving**: one of its replicas is ready, and each that is not has been ready before, in a shard that spans regions.
So the nodes of a cut-off region stay in their load balancer. `kuroshio status` requires ready nodes, and is the check for a rolling restart.

### Membership

`SetMembers` replicates a target of 1 to 9 nodes. Every leader works toward it:

1. It adds each missing node as a learner.
2. Once all have caught up, it enters a **joint membership**, whose quorum is a majority of the old voters together with a majority of the
   target. So the shard survives the loss of any [failure domain](../../docs/operating/placement.md#failure-domains) that both survive.
3. It transfers the leadership if it is not a target. The leader then makes the target the only voters.
4. It removes [dead members](../../docs/internals/replication.md#dead-members), and adds them again when they return.

The voters change one at a time if only one differs, if either side has fewer than 3, or while a new node is down or behind. In the last
case, a step waits if it would raise one domain to half of the voters, or above half, and the target does not. So a drain during an
outage of another domain waits until that domain's member returns or is replaced, if necessary by the draining node. A sole voter always accepts a second.

The voters change only if a quorum of the new membership is healthy. A removed replica whose node is not a target deletes its data
and keeps a small tombstone.
