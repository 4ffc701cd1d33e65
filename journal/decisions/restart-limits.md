# Two double failures need the operator

## Problem

Model-run tests showed two outages while two of three nodes run. Neither loses a commit.

| | Failure | Cause |
|---|---|---|
| KB-22 | C is paused for 13 s, B dies, and C resumes | The leader had [removed C](dead-members.md), so A waits for B. Release `26ebd78` resumed unaided |
| KB-23 | One voter never returns, and a second restarts before its removal | [The restart rule](recovery.md) needs every voter's answer |

Both are [stated limits](../../docs/concepts/guarantees.md#limits-of-recovery).

## Why three voters cannot do better

Each scenario below uses the override in place of the proposed rule, and expects the violation.

**After a crash.** Let B and C commit without A. C becomes unreachable, and B returns on an earlier image. A and B see an ordinary restart:
`resuming_after_a_crash_without_the_third_voter_would_lose_commits`. So tolerating one absent node plus one rollback needs each commit on three nodes before its acknowledgment.
[Remote watermarks](remote-watermarks.md) follow the acknowledgment, so they do not change that.

**After a graceful stop.** The voters could store a shared nonce, and two that still hold it resume. Let B and C do so and commit. Then C goes down, B gets the image from
the stop, and A starts. Any two pairs share a voter, so the log forks whatever the stop stores: `resuming_after_a_graceful_stop_with_any_two_voters_would_fork_the_log`.

**The removed voter as a tie-breaker.** Let A and C commit without a partitioned B, then C go down and A lose its disk. B sees what it sees if C died first, where it must
resume unaided: `removed_member_as_a_tie_breaker_of_two_voters_would_lose_commits`. That is also why the runbook says to erase the absent node.

## Options

| Option | Closes | Cost |
|---|---|---|
| Keep a silent voter | KB-22 | A crash of another voter stops the shard for as long as the silence lasts |
| One chosen pair may resume after a graceful stop | KB-23 for one shard in three | The cluster still needs the override |
| Stop records in `/dev/shm`, which is in no image (6c9e91b) | KB-23 after a graceful stop | Built. It passed 44 stops and 22,000 seeds, but [lost commits](../bugs/fixed/unconsumed-stop-records-fork.md) |
| Two witnesses that store positions | KB-22, part of KB-23 | After a power loss a witness can be ahead of every log. In a bounded search, four answers of five elected two leaders |
| The control shard decides memberships | KB-22; KB-23 only if commits wait for all three | The slowest replica sets the p99, and the control shard has the same problem |
| An automatic override after a timeout | Both | One image would lose commits by default |
| Six voters, three with only a log, and a quorum of four | Both | 2.5 times the append traffic, and a new type of replica. Regions under six nodes keep all present code |

Six voters is the best redesign, because any two quorums share two voters. A model-run bounded search of two or three elections found the present rule safe with one rollback
(15.9 million states). Four and six voters were safe only with votes bound to the candidate's process (28.0 and 2.9 million), and after a second rollback only with a background
round of `Recover` (32.3 million, with four). The search omitted membership changes, snapshots, pre-votes, reads and liveness.

## Frequency

These are estimates from assumed rates, for 1,000 machines in 9 regions. Per machine and year: 0.04 permanent losses, two reboots and four silences of 30 s. Per year, a zone has 0.5 outages
and a region 0.1 power losses, after which 0.5% of the machines stay down. Four upgrades stop the cluster, and 0.05% of the nodes then fail to start.

| Outages per year that need an operator | Present rule | With rolling upgrades | Six voters |
|---|---|---|---|
| KB-22 | 0.01 | 0.01 | Under 0.001 |
| KB-23, two overlapping failures | Under 0.001 | Under 0.001 | Under 0.001 |
| KB-23, a region's power loss | 0.4 | 0.4 | Under 0.001 |
| KB-23, an upgrade | 1.6 | 0.001 | Under 0.001 |

## Decision

The rule stays. Rolling upgrades would remove four fifths of these outages, and at the others an operator is already present. Six voters become worthwhile at ten times these failure rates,
or if the recovery from a power loss must be unattended.
