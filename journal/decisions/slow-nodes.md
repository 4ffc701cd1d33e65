# Slow nodes and silent leaders

## Problem

A leader or gateway that ran in alternate 100 ms raised the p99 from 25 to 130 ms for as long as that lasted, and `status` named nothing. One timeout also had
to tell a dead leader from a busy one. At 300 ms it was too short for a large deletion on an eighth of a core, and after a saturation it was 4.8 s.

## Options

Only the chosen options were built. [The measurements](../measurements/slow-nodes.md) compare them with their absence.

| Question | Rejected | Chosen |
|---|---|---|
| How a follower knows that its leader lives | A shorter election timeout, which every long turn would exceed. Periodic messages from a thread: by calculation 300 packets/s per node | A probe on its own thread and connection, only after a silence |
| What extends the election timeout | Any answer. A leader that has stepped down, or whose thread is blocked, would delay the election by seconds | An answer that a turn is late and uses CPU time |
| Who finds a node slow | The followers of each shard, whose probes would grow with the shards, and could not tell clients | The node, from the first of two peers' answers |
| How to see a slow disk | The replica's own wait for an fsync, which includes a hot leader's run queue. A comparison with idle peers | The log writer's time, against that of the shard's followers |
| How a client sees a slow gateway | The latency of calls, which depends on their databases. The median of separate probes, which a pause of the client distorts | Two probes at once, and a penalty from the node for its delay toward other nodes |

## What failed

| Version | Failure | Change |
|---|---|---|
| A probe timeout of at most 640 ms, which also ended the adaptive timeout's watch | No leader at a round trip of 1.5 s | No limit, and the watch continues |
| A probe timeout with its own adaptation, which doubled after each false timeout. A voter granted pre-votes after half of it | 60 process pauses of 900 ms raised the term by 25 | The failure detector's silences set it to 1.25 times the recent pause, and pre-votes wait for all but 50 ms of it. The whole election timeout was rejected: by calculation it is over 2 s after five pauses of 600 ms, and the failover must take under 1 s |
| An early probe only after 8 consecutive short intervals | 1 of 60 simulated failovers took over 200 ms | 5 mean intervals |
| Peers reported their last sample, however old | A transfer in 1 of 8 simulated regions whose nodes were all slow | The sample must be newer than the start of the doubt |
| A peer counted as late after any late sample | On a busy host, a node that sent 60 ms late went unnoticed for 6 s | Only repeated delays count |
| Equal intervals between rounds | They fell between periodic pauses, and 1 of 500 simulated runs missed 3 s | The interval varies by 25% |
| Both gateways of a comparison always got its result | A busy TypeScript client avoided a healthy gateway in 2 of 12 runs | Concurrent comparisons count one pause once |
| A planted bug that counts a node's own load as slowness | The simulator's hot shard did not change its leader with it | Seeds beyond the first hundreds do, so it is planted again |

## A starved leader among noisy nodes

On [81 VMs](../measurements/fleet-81.md) a leader stayed on a starved machine for 37 s. Both followers had been slow within the last minute, and the transfer began
0.1 s after the probation of one had ended. With 1,417 verdicts in that test, most nodes were in probation at any time.

| Option | Result |
|---|---|
| No probation for a slow leader's successor | Not built. A shard whose load makes each leader slow would circulate, and a transfer of the counter cost up to 56,000 refusals there |
| The steal time of `/proc/stat` | Not built. It misses a competing process, a CPU quota and the network |
| Compare mean delays, from 40 ms that last 1 s on the leader's turns | No transfer on real processes: a saturated node's mean was only 29 to 42 ms, because its backlog waits outside the event loop. An idle shard also had too few turns |
| The monitor reports the mean's minimum over 1 s. From 20 ms, a voter with half of the mean may succeed | Chosen |

A leader remembers its node's delay 5 s into the leadership, and counts as starved only at twice that value. So a delay that follows the shard causes one transfer.
A slow disk no longer waits for a probation either.

Model-run: one region of 6 nodes with two pinned cores each, 30,000 additions/s to one database and 10,000/s of the other tenants of `arcade.toml`. Busy loops of a higher
priority ran for 25% of the time on each core. The followers had sent 60 ms late shortly before, so they were in probation. Then the loops of the leader's cores ran for 85% of 14 s.
Compilers shared the host.

| Version | Transfer after, s | Unanswered | The counter's p99 in the first 3 seconds, ms |
|---|---|---|---|
| `5f0a32d9`, two runs | 7.5 and 7.5, at the end of the probation | 136,093 and 24,264 | Unanswered |
| With the comparison, three runs | 1.0, 1.2 and 1.0 | 0 | 471 to 877, 254 to 569, 37 to 42 |
| The same, with all nodes starved | None | 201,770 | Unanswered |
| The same, with loops that follow the leader | 1.0, and no second one during the fault | 98,234 | Unanswered |

**Seed 7159 had another cause.** At 200 commits/s a node has a round every 180 ms, and ten in a row missed the periodic pauses by chance. Every node now also
checks its timer every 70 ms, without a message, and starts a round if the check is late.

## Limits

- A leader whose node is starved from the first 5 s of its leadership stays, unless the delay doubles or no follower is in probation.
- A shard that spans regions uses no probes, and its slow leader transfers only to a voter of the same region.
- A saturated node whose CPU runs at a lower clock looks like one with a hot shard, and is left to the placement.
- While most nodes of a region are late, none is slow.
