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

## Rules and parameters at `230ec7ec`

### Log truncation and snapshots

The log is truncated up to the index that the store has flushed and every member has received. A follower that lags is
served from memory, then from the log on disk, and then by a snapshot: the shard's keys at one committed index. The leader and the other
healthy voters each keep a view of their store at exactly that index, and the follower requests disjoint key ranges from all of them, fewer from the
leader. It writes in place, so it needs no additional disk space beyond what the store has not yet compacted.

| Event | Result |
|---|---|
| The leader changes | The sources continue. Every replica retains the log after the snapshot, so the follower catches up from any leader |
| A chunk is lost | The follower requests it again once its source reports it as sent, never on a timeout |
| A chunk is [in transit](../../docs/internals/network.md#messages-in-transit) on a slow link | Its source sends keep-alive messages, which restart the next two timeouts |
| A source restarts, or sends no chunk for 4 election timeouts | The other sources get its requests |
| The follower restarts, or all sources are silent for 10 s | The current leader starts the snapshot again |
| A learner's disk reaches its [reserve](../../docs/operating/runbook.md#full-disk) | Its snapshot pauses, and the shard keeps accepting writes |
| A follower below its reserve lacks a log of over a quarter of its [unreserved space](../../docs/internals/storage.md#the-disk-budget) | It gets no entries unless commits need it, and then leaves 32 MiB. After 10 s a learner gets a snapshot; a voter does once that fits in place of its copy |
| A source's view has retained deleted data on a full disk for 10 s | It ends its part of the transfer, unless commits need that |
| A snapshot is paused for 10 s | The sources release their views, and the follower deletes its partial copy. It starts again once the shard is an eighth smaller, its disk has an eighth more space, or commits need it; otherwise after 10, 40, 160, then every 640 s |
| A write of the follower hangs for 30 s | The sources release their views, and the leader starts the snapshot again |
| A follower lags by more than 1 MiB | Snapshots and entries are sent at the [bulk rate](../../docs/internals/replication.md#the-bulk-rate) plus twice the shard's write rate, or without a limit while commits wait for that follower |
| A follower lags by 1 GiB, or by 128 MiB if it replaces a failed voter | The shard writes at most half as fast as that follower receives, until it has caught up |
| A follower receives nothing | After 1 s it no longer limits writes. After 10 s, or when the disk is at its reserve, it retains at most 1 GiB of log |
| It has received nothing for 10 s, and the log of all shards of a node exceeds 1 GiB or the free space above the reserve | That node retains only as much log for it as for an unreachable member |

A follower that makes progress at least once per second therefore always catches up.

### The bulk rate

Each node has one rate for the snapshots that it sends and receives, and for the old entries and [moves](../../docs/operating/moves.md) that it sends. The rate starts at
32 MiB/s, stays between 4 and 1,024 MiB/s, and changes every 100 ms.

| In the last 100 ms | The rate |
|---|---|
| The slowest commit or fsync exceeded the baseline by 35% plus 0.5 ms, an apply has run for 250 ms, or a snapshot's writes are about to stall the store | Falls by 15% |
| Otherwise, if it was the limit | Rises by 5% |

The baseline is the 75th percentile of that latency in the last 5 s without a transfer, or at the lowest rate. So a latency with another cause slows a repair
only for seconds. The commits are those of the shards that the node leads. A queue on a path between regions does not lower the rate.
