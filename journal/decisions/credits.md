# Credits from the leader in place of windows at the gateways

All figures are model-run, on a shared machine whose load average was 40 to 90 on 32 cores. Unless stated, each is one run.

## The problem

In a region of 111 machines, one database went from 5,500 to 11,000 commits/s, and then completed 197 in 208 s. Its routers retransmitted 85,000 requests/s, and its windows refused 78.
Every limiter acted on answers, and every timer acted on silence by sending more: windows opened after 1 to 2 s without an answer, a timeout freed its slot, each layer resent, and followers relayed around a slow leader.

| Earlier attempt, 2 regions of 32 processes at three times the capacity | Goodput | The neighbor's commits |
|---|---|---|
| `a86b05b0`, three runs | 0% | 0 of 75 |
| No resends and no relays through followers | 11% | 42 |
| 16 fixed slots per router and database, which a timeout does not free | 50 to 109% | 75. It refused load below the capacity, and its sum grows with the senders |

The simulator's `many_senders.rs` was written first. With members 200 times slower than nominal, `a86b05b0` had a goodput of 0 from 150 commits/s, and 70,000 retransmissions for 9,000 commits.

## The design

[Overload](../../docs/internals/overload.md#credits) states it. It replaces two windows, three detectors, deferrals, late answers, and every refusal by delay.

| Question | Rejected, by reasoning | Chosen |
|---|---|---|
| The form of a grant | Cumulative counts per connection and term. They need a table of senders and databases in the leader's loop, do not show which request was lost, and miss the queues outside the replica | Each result names a delay. The sender's window follows its answer rate times that delay, which gives the same sum |
| Who knows the base latency | The sender, from its lowest latency. A standing queue raises that minimum, which was most of the old window's 32 constants | The leader, from its syncs, its members' round trip and its run queue |
| Lost messages | No repetition at all. A full send queue, a new connection and a closed replica do drop messages | The sender names its overdue requests, and the receiver answers those that it lacks. That costs a hash set per replica |
| Cluster version 8 | A fixed window, which caps one busy gateway or floods a slow leader | The same window with a default delay |
| Forwarded requests | Reserved credits. The backlog of a moving database would fill them, and delay the steps of its move | The client's class, in the target's windows |
| An immediate refusal if the queue cannot drain | Its rate is wrong during a cold start and while read replicas load | A refusal near the deadline. The SDKs refuse earlier |

## What failed

Simulator, 110 senders. The first three rows have members 200 times slower, and a capacity of about 220/s.

| Version | Result | Change |
|---|---|---|
| Credits alone | Still 0. Followers got 1,300 relayed requests/s, and the members 1,900 probes/s, each as costly as a request | A follower names no leader that is slow for it too. Queries and probes are paced by their receiver's delay |
| With those | 250/s were served, all after their deadline. A window shrank by half per round of 3 s, and the leader's queue used a clock that advances 100 ms per turn | A late answer removes up to its whole credit. Deadlines use real time, and include the inbox |
| With those | 196/s at three times the capacity, and 124/s at nine times | The test uses a factor of 50 |
| The grant followed the measured commit latency | That latency is itself a queue. The p99 of a neighbor beside two gateways rose from under 130 to 293 ms | Only the part that syncs, round trips and the run queue explain: 262 ms |
| Turns of up to 100 ms | The pipeline took the whole window, and a commit needs several turns | Turns of 20 ms gave 127 ms, and of 10 ms 60 ms, but cost 110 senders 13 and 20% of their goodput. So a turn takes 15 ms, or four times the rest of the pass |
| A queue delay of 50 ms instead | The neighbor had 98 ms, and 110 senders lost 17% | 100 ms |
| Every reclaimed or repeated request counted as late | After a cut between regions, the returning path had the smallest window, and a p99 of 935 ms | A loss leaves the size |
| The margin before a deadline applied only after a late answer | A window that converges from below has none, so the goodput fell to 3% for 100 ms | The margin follows the latency of two round trips, which one pause does not raise |
| No additive increase | Three gateways with equal callers got 6,057 to 13,116 scans | 8,816 to 11,171 |

## Results

Simulator, 110 local and 12 remote senders without windows of their own, a timeout of 3 s, and a capacity of 1,200/s:

| Case | Goodput per s | The neighbor |
|---|---|---|
| 3 and 10 times the capacity | 1,186 to 1,234 | All answered, p99 0.7 to 1.0 s including the start |
| The same with a pause of 1 s, or with a slow successor of a fast leader | 1,191 to 1,382 | All, up to 1.5 s |
| Cluster version 8 | 1,098 | All |
| 1,000 senders at 3 times the load, with a leader that is 1.7 times as fast | 1,785 | All, 1.6 s |

With 1,000 senders at ten times the capacity and an allowance of 4, the goodput was 0 for 5 s, and the neighbor lost 10 of 180 commits. That case was not repeated with the present allowance of 2.
Latency is normal again one timeout plus a second after the excess, because a backlog is served or expires in order. A move of the overloaded database ends within 6 s.

On processes, 2 regions of 32 nodes, whose members have 5% of a core each and pause for 2 s at the step. The neighbor got 75 of 75 commits in every run:

| Version | Load | Goodput, of a target of 80% |
|---|---|---|
| Credits, with the SDK of `a86b05b0` | 3 times | 110% of a capacity of 1,026/s, which its own ramp probably understated |
| With the SDK's backlog, two runs | 3 times | 58% of 1,340/s; 84% of an assumed 1,400/s |
| With shorter turns | 3 times | 97% of an assumed 1,400/s |
| **As landed** | 3 times; 10 times | **78%** of 1,239/s; **74%** of 1,218/s |

The misses are dips to about 300/s that last 4 to 8 s, with almost no timeouts, so the leader then lacks input. That rate fits the SDKs' smallest window, and the first dips began when their backlog reached its last second.
The simulator, which has no SDK, shows no dip, also with a timeout of 1 s. The cause was not traced.

Under a normal load of 15,000/s on six one-core nodes, in two alternating runs each, commits took 14.0 ms above the RTT at the median with both versions, and 18.4 to 18.5 against 18.3 to 20.6 ms at p99.
A transaction took **168 to 177 µs of CPU time against 155 to 163**. The new program had no link-time optimization and contained other changes, so the share of the credits in that is unknown.

On processes, two regions of three one-core nodes (`scripts/measure-overload.py`), with the SDK's new backlog. Times are p99 in ms above the RTT, and only the last row has unanswered calls:

| Scenario | Hot tenant (limit) | Neighbors (limit) |
|---|---|---|
| `hot-step` | 2,675 (3,000) | 115 (120) |
| `read-step` | 1,780 (3,000) | 109 (150) |
| `pause-at-peak` | 272 (400) | 47 (80) |
| `frozen-leader` | **1,567** (1,200) | 234 (300) |
| `starved-leader` | **2,671** (1,600) | 151 (180) |
| `kill-at-peak` | **2,284** (500) | 87 (130) |
| `cluster-overload`, 32,000/s completed | 4,555 | **1,991** (1,000), all answered |

Three reads of 12 MB at 20% loss closed the link between two regions in 4 of 5 clusters, and in the one repeated here, because quinn permits 1,024 gaps in a stream. The send window now shrinks above 5% loss, and 3 of 3 clusters kept
their link. Those reads took 5 to 16 s, against 5 to 11 s.

## Busy shards keep their leader

A new leader's row cache is empty, which halved a hot database's capacity for 6 s. Followers with a warm cache were not built, so the comparison with a short timeout is open.
Instead, a shard whose log grows by 1 MiB/s tolerates a pause of 450 ms, and leaves a slow node only after 5 to 10 s, and never for one with fewer cores. Other shards keep their failover of 0.15 s.
The effect on the 915 transfers of a cluster of 54 machines was not measured.

## What remains

- **The dips on processes.** Log the SDK's window beside the routers' `queued` and `shed` counters.
- **A saturated leader can take a long job for a stall.** Seed 1176791 did with an earlier form of the credits. It and 2,800 similar seeds pass now, without a fix of that rule.
- **Liveness as commit progress.** The stall timers still use the replica's clock, which long turns stretch. A rule in real time must exempt a pause of all members, and stalled followers.
- **Warm followers,** for the hot p99 after a change of leader. The controller also returns a busy leadership to its cold preferred node.
- **Time in sockets** does not count toward a deadline. That needs the sender's time in each request.
- **A bounded fan-in.** With 1,000 senders, a pass over the connections takes longer than the target delay, and Raft's messages wait for that pass.
- **A router forgets a forwarding,** so the former leader answers each request of a stale route.
- One request table and one memory charge per node.
