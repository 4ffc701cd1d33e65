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
