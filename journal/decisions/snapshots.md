# Snapshots and catch-up

## Problem

- An election restarted a snapshot from its first byte, so on saturated nodes [repairs did not finish](../measurements/scale.md#elections-under-bulk-traffic).
- The leader truncated its log at a fixed bound, even behind a running snapshot. With a small bound, 2 of 1,000 simulator seeds never caught up,
  and the controller's seeds had been given the default bound to avoid that. They draw it again.
- Catch-up from the log was not throttled.

Two more defects appeared in review. A timeout of 120 ms repeated the whole window of 4 MiB, which multiplies the traffic on a slow link. And followers
truncated their logs without regard to a lagging member, so an election could cause a snapshot by itself; we saw that in the first run.

Real processes ran as in [elections](elections.md#problem).

## A transfer that outlives its leader

| Option | Result |
|---|---|
| The new leader resumes at the follower's cursor, from its own view | Not built. The result mixes two positions. Replaying the log over it would need an apply that is idempotent, but each batch checks its predecessor |
| The follower stores the log while it installs | Not built. It needs no retention on other replicas, but unapplied entries are held in memory |
| The former leader continues | Chosen |

It is safe because the view holds only committed state. The step that destroys the follower's data, the start of an install, still needs the current
leader. Later chunks change neither term nor leader. The follower reports its progress in heartbeat replies, so the new leader waits, and heartbeats tell
every replica which part of the log to retain. Without that last part, the scenario with a leader change every 0.6 s fails.

A crash of either side still restarts the transfer.

## Convergence

| Option | Result |
|---|---|
| Never truncate behind a follower | Not built. The log is unbounded if the follower is slower than the writes |
| Double the bound after each attempt | Not built. It has the same flaw, and wastes the attempts |
| Limit the shard's writes to half of what the follower receives | Chosen, from a lag of 1 GiB until the follower has caught up |

The limit must last until then. If it ended at the bound, the lag would stay there, and a learner would never be promoted.

The first version counted the start of a snapshot as progress. A follower with a stalled disk then got a new snapshot every 10 s, and each blocked
commits for 1 s. Only received bytes count now.

With the bound of 1 GiB alone, two of three repairs on saturated links had not ended after 2 minutes: a learner has one TCP connection's share, as the
followers do, and so never gains. A learner that replaces a failed voter therefore limits writes from 128 MiB. The price is high latency for that shard:
with 256 MiB of client writes in flight, some of its requests timed out.

One of 9 nodes was killed under the bulk load, which never paused. `repair_delay_ms` was 6,000. Single runs:

| Version | Its three replicas restored after | Snapshots begun | Leaderships |
|---|---|---|---|
| `40d4ca5` | None in 220 s | 13 | 319 |
| `4895910` | Two in 121 s; the third not in 220 s | 5 | 2 |
| `0db7d7e` | 151 s | 3 | 6 |

In the second run the controller took a live node for dead, because its reports were 12 s late, and began one needless replacement. In the third, one
leadership followed the kill and two were transfers by the controller. We did not find the cause of the other three.

## The throttle

Snapshots and old entries share one rate: `snapshot_mib_per_s` plus twice the shard's write rate. A fixed rate is overtaken by a busy shard, and the
old rule, no limit from 1 GiB of log, was abrupt. The throttle is off while the quorum needs the follower.

A node restarted after it had missed about 120 MB, at 6,000 transactions/s on 6 nodes. The table has the highest per-second commit p99 afterwards, in three
pairs of runs. The p99 before was 16 to 17 ms.

| Version | Highest p99, ms |
|---|---|
| `40d4ca5` | 324, 48, 57 |
| `47e21ba` | 55, 46, 55 |

The restart's own elections account for about 50 ms, so only the first pair shows a gain.

## What limits the time to full replication

The 17 MiB/s measured on VMs was the throttle of 16 MiB/s, since a node receives one snapshot at a time. At 64 MiB/s the same copy took 16 to 18 s
instead of 42, and the p99 rose by 11 to 14% instead of 7 to 12%. The default stayed 16 until the [adaptive rate](repair.md) replaced it:
these nodes had fast links and no disk, and an [earlier run](placement.md#latency-during-repair) under more load missed the target of 25% at 32 MiB/s.

## A snapshot after a restart of seconds

After 108 nodes under a bulk load were killed and restarted within 3 s, two needed a snapshot of 2 GB. A node whose shared log exceeds its target
asks the shards to compact, which under such a load is always. That request retained nothing for an unreachable member. It now retains the usual
256 MiB until the member has lagged for 60 s, unless the disk is full. A replica scenario reproduces the snapshot; the VM run was not repeated.
