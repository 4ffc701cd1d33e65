# Removing dead members early

## Problem

A restarted replica waits for every other voter ([the restart rule](recovery.md)), and a dead voter stayed for 10 minutes
unless a spare node replaced it after 30 s. So one death and one restart stopped a shard until an operator intervened.

## Options

| Option | Result |
|---|---|
| Ask fewer voters | Unsafe: if A and B committed without C, C cannot tell an old disk of B from a current one |
| Demote the dead voter to a learner | No gain, because the learners of two voters must answer too |
| Leave a nonce with a peer at a graceful stop | Covers no crash. Not built |
| Five voters, two of them without a store | Needs five failure domains. Not built |
| Remove the dead member within seconds, never below two voters | Chosen |

Two voters are then an ordinary state, so they must survive one damaged disk.

| When one of two voters is lost | Result |
|---|---|
| Wait | The shard never resumes |
| The survivor becomes the sole voter | It commits on one disk, and a copy of that disk from that time elects itself beside the real leader. Kept for `force-recovery` only |
| The survivor replaces the lost id with a new one on the same node | Every commit is on two disks. Commits wait until that replica has caught up. Chosen |

## The availability that it costs

A removed member no longer counts. If it returns and a remaining voter dies before it is promoted, the shard waits for the
dead one, although two of three nodes run. Measured with SIGSTOP of one node for 13 s, SIGKILL of a second, and SIGCONT of the
first, twice each:

| Version | Time to the next commit |
|---|---|
| Without early removal | 0.03 and 0.04 s |
| With it | None in 20 s; it needs the killed node or the operator |

Only a member that returns *without* a restart is affected, because one that restarted would wait for the second node in
any case. Hence 1 s after a reset connection, but 10 s after a silence. Two silences count as deaths, because the transport
reports both alike: a path between regions (3 s), and a TCP timeout within a region (3 s + 1 s).

A graceful stop of a whole cluster of three regions takes 3.6 to 4.2 s, probably because the last nodes wait for peers that have
ended. In one region it takes 0.45 s.

## What it gains

Real processes on one shared 32-core VM under other load, in the dev profile, with idle shards. Each range covers a dead leader
and a dead follower, and two sizes (3 and 6 nodes in one region; 1 and 3 nodes in each of three), in 2 to 6 runs. Rows with SIGSTOP
or an empty disk have only the smaller size, and the empty disk in one region has one run. The cost is the time from the second node's start to a commit.

| First failure, second failure | One region: removal; cost | Three regions: removal; cost |
|---|---|---|
| SIGKILL, SIGKILL 5 s later | 1.2 to 1.3 s; 0.23 to 0.41 s | 3.1 to 3.3 s; 1.2 to 1.9 s |
| SIGSTOP, SIGKILL 13 s later | 10.2 s; 0.20 to 0.35 s | 3.0 to 3.2 s; 1.7 to 1.8 s |
| SIGKILL, SIGTERM at once | Stops in 0.5 to 0.7 s; 0.12 to 0.71 s | Stops in 1.4 to 3.2 s; 1.2 to 1.6 s |
| SIGSTOP, SIGTERM at once | Stops in 1.9 s; 0.25 to 0.58 s | Stops in 3.2 s; 1.2 to 1.5 s |
| SIGKILL, an empty disk 5 s later | 1.2 s; 0.77 s | 3.2 to 4.1 s; 1.4 to 3.7 s |

Before, the first row had no commit in 20 s. Between regions the protocol needs about eight round trips (connection, recovery,
election, first entry, the client's commit), so regions that are further apart than those of `kuroshio dev` will exceed 2 s.

## What failed

- **A learner could help to commit without knowing its promotion.** The leader counts a new voter once the promotion is durable
  on its own disk, also for earlier entries. If that disk is then lost, the learner reports position zero, and the commits
  are gone. Those entries now commit only together with the promotion. Review found this; without the fix 2,000 random seeds
  report no lost commit, and `learner_that_lacks_its_promotion_commits_nothing` fails.
- **One round is not enough.** A learner's answer can precede its last commits with the lost voter, so the survivor asks again
  once it knows of the loss. This comes from reasoning; no test fails without it.
- **The replacement was lost too, or the original disk returned.** The node then held an id that no committed membership
  retired, and the shard stopped, in 3 of the first 3,000 seeds. A fix for the returned disk alone left 1 of 12,000. The
  survivor now treats its durable replacement as committed.
- **Random faults missed the critical state.** A survivor that asked no learner lost no commit in 6,000 seeds. A fault that cuts the
  leader from the other voter during a promotion, and then damages its disk, exposes it within 250.
- **The simulator's record of damage was wrong twice.** It regarded a leader as damaged in the turn in which it became ready,
  and killed it forever (3 of 3,000 seeds). It overlooked a founder whose disk was erased before the founding, and erased a second
  of three (1 of 30,000).

With the final replica, 66,000 fresh seeds had no other failure. About a tenth of them replace a lost one of two voters.
