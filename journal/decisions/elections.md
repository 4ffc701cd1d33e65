# Elections on saturated nodes

## Problem

48 one-core VMs logged 1,147 leaderships in 23 minutes of bulk loading ([scale](../measurements/scale.md#elections-under-bulk-traffic)), and one
fault-free run had [13 elections](../measurements/performance.md#the-run-with-13-elections).

We reproduced the first on one 32-core AMD EPYC VM that other jobs kept at a load of 50 to 60. Each node had one core (`taskset`), a
network namespace with `tc tbf` at 200 Mbit/s and a 100 ms queue in each direction, a tmpfs, and 8 ms added to each fsync. Eight runs of
`kuroshio bench` preloaded 16 KiB values with 32 MiB in flight each. With 6 nodes and two busy loops on each node's core, for 45 s,
alternating:

| Version | Leaderships | "no quorum answers the leader" | Stored, MiB |
|---|---|---|---|
| `40d4ca5` | 34, 33, 24 | 35, 38, 27 | 1,821; 120; 2,572 |
| `4895910` | 0, 0, 0 | 0, 0, 0 | 2,047; 3,871; 3,401 |

The second version has other changes too. With only the first two rows of the next table, one run went from 22 leaderships to 0.

## Causes

Each last column is a scenario in virtual time, with only that change removed.

| Cause | Change | Without it |
|---|---|---|
| Heartbeats and their replies shared one TCP connection with appends and forwarded requests. Its queue held up to 28 MB | Small messages take their own connection while the peer is late | A backlog of 5 s in either direction causes an election |
| A leader without CPU is silent, whatever the connection | The timeout follows silences that ended with a message | 60 pauses of 0.9 s cause 60 elections, against at most 3. At a round trip of 1.5 s nothing commits |
| The append window was 16 MiB per shard and follower | It is 1 MiB plus what was acknowledged in 300 ms | A burst queues for 1.5 s on the shared connection, against less than 0.9 s |

Three guesses were wrong. The timers already ignored the time for which the process did not run. The host already passed waiting input
before each tick. The window was already counted in bytes, only too many.

## Options

| Option | Result |
|---|---|
| A priority queue on the one connection | Not built. A heartbeat would still wait for the message in progress and for the socket buffer, in which we saw up to 4 MB |
| Always a separate connection | Not built. It costs every idle pair of nodes a connection, and acknowledgments would stop sharing packets with replies |
| A separate connection while a peer is late | Chosen. Until it is open, messages use the normal one, because waiting for a handshake would itself be a silence |
| Double the timeout with each recent election | Not built. It also reacts to real failures, so the third failover in a minute would be slow |
| Raise the timeout after a silence that ended | Chosen. A pause of 2 s or a restart does not count |

The first version of the last option also counted a follower's vote request as the end of its silence. That raised the timeout of a
leader whose follower was not slow at all, and an existing scenario failed.

Failover did not change: 36 ms after a kill and 341 ms after a silence in virtual time. With real processes, three successive pauses of 2 s
and one kill delayed no commit by more than 356 ms (one run).

## The control plane was starved too

Without elections, a repair under that load still began late or never ended. These are single runs of 100 s with 6 nodes, one of which was
killed, and `repair_delay_ms = 6000`. An undisturbed controller acts after 12 s.

| Version | Interruptions of the catalog's feed | First replacement after | Stored, MiB |
|---|---|---|---|
| Urgent messages and the adaptive timeout | 7 | 30 s | 5,324 |
| And the append window | 6 | 27 s, after it had marked all six nodes dead | 5,018 |
| And a connection for requests above 128 KiB | 0 | 15 s | 7,096 |

We had expected the append window to suffice. The queues held mostly forwarded 1 MiB requests. Routers retransmitted 40% as many as they were
given, although the first copy was still queued; that remains.

The controller had two defects of its own. One failed read restarted all of its delays, so a repair needed 36 s without any. And when no report
could commit, it took every node for dead. It now skips such rounds, and restarts the delays after three in a row.

## A stall of all disks

`fsfreeze` stopped the one file system of 6 nodes ten times for 1.4 s, at 3,000 transactions/s (one run each).

| Version | Stalls reported | Leaderships | Slowest commit |
|---|---|---|---|
| `40d4ca5` | 3 | 7 | 1,536 ms |
| `8060424` | 0 | 0 | 1,554 ms |

The leader did not resign during the stall, because its followers reported theirs. It could resign at the end: a follower whose fsync had just
returned looked healthy, while the leader's had not yet returned. Followers now report their slowest recent fsync or apply, and the leader yields
only to one that is 4 times faster. A job that waits for the same disk is no stall either. The elections had added little to the stall itself.
That the run with 13 elections had this cause remains likely and unproven.

## The commit time that was an hour ahead

One simulator run on an intermediate version had such a commit time, and was never reproduced. A review found one real defect: the leader kept
a failed follower's last clock reading for the rest of its term. If that clock had been fast, one more fast clock at any later time formed a quorum.
An unreachable follower now counts as the slowest clock.

That defect cannot explain the old failure, because the simulator permits a commit time as far ahead as the second-fastest clock of the whole run.
Learners are not counted, two voters use the slower clock, and a sole voter is exempt from the check. 15,000 seeds with only clock jumps, membership
changes and their usual companions (160,000 jumps) found nothing.

Later, seed 57,401 at `ab59a71` had a commit time 5 s ahead. **The simulator's check was wrong.** It computed the permitted lead at 19.35 s, before the
closing calls. At 19.55 s the shard shrank to one voter, whose clock was fast, and a closing call took that voter's time, as specified. The bounds are
now computed after the last call, by the same rule. A clock jump of an hour in the same window would give the old failure, so this is its probable cause.

## Rules and parameters at `230ec7ec`

### Leader changes

| Event | Reaction | Time to the next commit |
|---|---|---|
| The leader's connection is reset | The first follower campaigns at once | 36 ms |
| A busy leader is paused, or its machine or zone is silent | The first follower campaigns after a [liveness probe](../../docs/internals/replication.md#liveness-probes) | Under 180 ms |
| The leader's node is [slow](../../docs/internals/replication.md#slow-nodes) | It transfers the leadership | |
| A follower restarts | All voters raise their term, and the leader is elected again | 33 ms |
| An fsync or apply of the leader takes 1 s, and 4 times as long as a follower's slowest recent one | It transfers the leadership to that follower | |
| The log of the leader's node completes no write of any shard for 3 s | It transfers the leadership | |
| A job of the leader takes 1 s, and twice as long as its slowest recent job, fsync or apply. In its first 30 s, a scan of ranges, deadlines or request records counts only the time in which it uses no CPU | It transfers the leadership, or starts a new epoch | |
| No quorum answers for two election timeouts | The leader steps down | |
| Shutdown, or `TransferLeadership` | The leader holds new requests, finishes the others, and transfers | |

The times are the worst of 40 seeds in virtual time, with an 8 ms fsync, a 0.2 ms round trip and 0.3 ms jobs, so they
exclude CPU time and a large apply backlog: `cargo test -p kuroshio-replica elections -- --show-output`.

Voters campaign in the order of the shard's target membership, and begin with a pre-vote. Timers do not count the time
for which a process was descheduled. A leader's stall timeout doubles with each stall, up to 32 s, and resets after a
minute without one, so a shard whose replicas are all slow keeps a leader. A new leader queues requests until it has applied an
entry of its own term. Those beyond its memory share wait at their gateways.

### Idle shards

When every member is healthy and has applied the whole log, the shard is **quiescent**: it has one heartbeat round per 2 s. A request
is served without delay. A reset connection still starts an election at once. A silent leader is replaced within about 200 ms of a
request, because the router's query for the leader restarts the followers' election timeouts, and within 3.5 s without one.

### Liveness probes

When the leader's messages stop, a follower asks a [thread of the leader's node](transport-redundancy.md#rules-and-measurements-at-230ec7ec) that does nothing else. It does so
after 5 times their mean interval, within 25 to 100 ms. A leader that lacks a quorum asks its followers likewise.

| Result | Reaction |
|---|---|
| No answer for 100 ms, or for 1.25 times the longest recent pause | The follower campaigns |
| A turn of the node is late, and its thread is using CPU time | The election waits, for a silence of at most 3 s |
| Anything else, such as a blocked thread | The election timeout applies |

A *pause* is a delay that counts for the adaptive election timeout, and during which a probe had no answer for 100 ms. The recorded pause halves every 20 s.
A shard that spans regions uses no probes.

### Slow nodes

Each node queries two others of its region, 20 times per second when it is busy and twice when it is idle. A sample is *late* if the first answer
arrives 25 ms or more after the query was due. So it includes the node's own pauses and network, but not one slow peer.

| Rule | Condition |
|---|---|
| The node becomes slow | Its late time, less a fifth of the other time, reaches 400 ms, and at least half of its peers are on time. One pause counts for at most 150 ms |
| Its own load does not count | While an event loop or all its cores are 75% busy, the wait in its run queue is deducted. A CPU that merely runs at a lower clock looks the same |
| A leader's disk is slow | For 1 s, the fsyncs of its log take 3 times as long as every follower's, plus 20 ms |
| A slow leader transfers | Another voter of its region is not slow. It stays if it became slow within 5 s of its election while another member is or was slow, because the cause then moves with the shard |
| The leadership stays away | Until the node has been fast for 10 s, or up to 60 s after relapses; for a disk, until it is as fast as the leader's. `TransferLeadership` and the controller skip the node. While it is slow, it also campaigns last |

`kuroshio status` prints a notice for each slow node, and the SDKs [avoid it](../../docs/guides/retries.md#choice-of-the-gateway).

### Saturated nodes

A load that saturates the network, CPU or disk delays commits, but should not change the leader.

| Mechanism | Rule |
|---|---|
| Priorities | Heartbeats, acknowledgments and votes [overtake entries](../../docs/internals/network.md#priorities), and entries overtake tenants' requests and results |
| Adaptive election timeout | A silence that ends with a message raises the timeout to 4 times the delay, by at most a factor of 2 each time, up to 16 times the default. It halves every 20 s. A disconnect, a restart and a leader's silence of more than 4 timeouts do not count |
| Append window | A follower has at most 1 MiB more in flight than it acknowledged in one election timeout, so a backlog waits in its own shard's log |
| No copies | An entry that is [in transit](../../docs/internals/network.md#messages-in-transit) is not sent again, even if later ones overtake it |

A raised timeout delays the replacement of a blocked leader, and of a silent one after recent pauses or in a shard that spans regions.

These figures come from one 32-core AMD EPYC VM. Each node had one core, a network namespace and its data in memory, and 8 ms were added
to each fsync. For the bulk load, 8 runs of `kuroshio bench` preloaded 16 KiB values over links of 200 Mbit/s.
[The journal](elections.md) compares versions.

| Situation | Result |
|---|---|
| Bulk load for 45 s on 6 nodes, each sharing its core with two busy loops; three runs | No election |
| The file system of all nodes is frozen ten times for 1.4 s; one run | No election; the slowest commit took 1.55 s |

### Parameters

`ReplicaConfig` and `Timing::for_round_trip` define them. RTT is the longest round trip between the shard's replicas.

| Parameter | Default |
|---|---|
| Heartbeat interval | 75 ms + RTT / 4; 2 s more while the shard is [quiescent](#rules-and-parameters-at-230ec7ec) |
| Election timeout; additional delay of each further follower | 300 ms + 2 RTT; 40 ms + 1.5 RTT |
| Retransmission timeout; wait for a reordered append | 60 ms + 1.25 RTT; 2 ms + RTT / 8 |
| Apply | After 250 ms; after 1 s if 32 KiB are waiting, and 500 ms from 1 MiB; at 4 MiB, or up to 12 MiB if memory permits and the store applies that in 150 ms; at once during an election, or when a database reaches half of its admission limit |
| Requests that [wait for a turn](../../docs/internals/overload.md#the-scheduler) | 64 MiB, of which a flow may hold twice what is free |
| Apply lag at which a follower withholds acknowledgments | 16 MiB; up to 32 MiB with those longer runs |
| Unacknowledged entries per follower, at most | 16 MiB or 4,096 messages |
| Flush and truncation | Every 30 s or 64 MiB |
| Applied entries in memory for a follower that lags | 16 MiB |
| Log retained for an unreachable member; for a reachable one that makes no progress | 256 MiB, but only for 60 s while the node's log exceeds 256 MiB, and none if that also exceeds the free space above the reserve; 1 GiB |
| Snapshot chunk; window | 256 KiB; 16 chunks |
