# Ticks

## Problem

On small machines a transaction cost over 400 µs and 4 to 6 packets, against about 30 µs in large batches. The fixed
[event window](event-coalescing.md) of 500 µs was too short to make messages share packets, and a longer one slowed quiet nodes.
On Pinned-18 the packets per transaction were: 3.0 with data between peers, 0.7 bare acknowledgments between peers, 1.0 between regions,
1.2 with client data, and 0.3 bare client acknowledgments.

## Method

The set-ups are in [Performance](../measurements/earlier-performance.md#small-machines). Builds had no link-time optimization. In a *sweep*, all nodes of
one running cluster change a constant every 5 s by the wall clock, so the variants share machines and placement. A cell is then only
4 to 8 s of one run, and its p99 is the median of the per-second p99 of `inventory`, in ms above the RTT.

## Pinned-18, 22,500/s, 6,000 databases

The length is the tick's limit, as a share of the sync time. All rows but the first have gateway affinity, which used to start at 9 nodes.

| Variant | p99 | CPU, µs | Packets |
|---|---|---|---|
| Before | 22.3 | 425 | 6.12 |
| Sweep 1, with 4 overlapped syncs: 15% | 22.3 | 349 | 3.81 |
| 30% | 25.9 | 313 | 3.29 |
| 42% | 30.4 | 278 | 2.91 |
| 42%, no pause in the SDK | 27.8 | 268 | 3.66 |
| 62% | 36.6 | 218 | 2.61 |
| 62%, no phases | 36.7 | 216 | 2.75 |
| 50%, not ended by syncs | 33.5 | 228 | 2.62 |
| Sweep 2, with 2 syncs and the fixes below: 62% | 33.5 | 204 | 2.07 |
| 62%, not ended by syncs | 39.3 | 200 | 2.04 |
| 62%, time slice of 2.5 ms for the event loop | 34.7 | 217 | 2.15 |
| 62%, SDK pause of 1 ms | 32.8 | 208 | 2.34 |
| 42%, 3 syncs | 27.3 | 243 | 2.43 |
| **31%** | **27.9** | **244** | **2.57** |

Three whole runs at 62%, alternating with the old version, had a p99 of 34.4 to 35.5 ms, 202 to 215 µs and 2.2 packets. That halves
the CPU, but p99 matters more, so the limit is 31%.

- **Pacing by syncs first gained nothing.** We changed three things together, and it then gained 6 ms. The first shard's callback had
  woken the loop before the other callbacks ran. Tasks woken by the log's thread ran after the phases. And the log started its next
  sync just before the tick's records arrived.
- **The phases** saved 5% of the packets and no CPU, before those fixes. The length does most of the work.
- **A sync per short tick failed.** With 27 nodes on one disk and a limit of 15%, 2 overlapped syncs had a p99 of 33 ms, and 4 had 57.

## 27 nodes on one host, 100,000/s, 6,000 databases

| Limit | p99 / CPU, with 25 s of steal | With affinity and no SDK pause, 6 s of steal |
|---|---|---|
| 6% | 52 / 215 | 40 / 211 |
| 15% | 41 / 203 | 31 / 195 |
| **31%** | **44 / 170** | 32 / 147 |
| 62% | 54 / 143 | 39 / 128 |

Both runs of the old version had over 12 s of steal: 59 and 71 ms, at 197 µs. So there is no quiet comparison, and the tick
probably raises this set-up's median. Affinity in regions of 3 looks better here. It stays off, because it would send three quarters of
a single hot database's calls to its leader's gateway, which we did not measure.

## VM-81

| Variant | p99 / CPU / packets at 25,000/s | At 100,000/s |
|---|---|---|
| Sweep, 6,000 databases: limit 62%, busy target 12% | 53 / 852 / 5.6 | 65 / 298 / 2.9 |
| Busy target 35% | 44 / 1,104 / 7.2 | 70 / 328 / 3.2 |
| Limit 31% | 46 / 977 / 6.4 | 65 / 341 / 3.1 |
| Jobs do not interrupt the pause | 58 / 851 / 5.7 | 85 / 310 / 2.9 |
| Separate runs, 60,000 databases: two event loops | | 100 / 430 / 4.2 |
| One event loop, BBR | 49 / 1,135 / 7.4 | 93 / 330 / 3.0 |
| One event loop, CUBIC, the same run id | 51 / 1,137 / 7.4 | 72 / 333 / 2.9 |

With a limit of 62% and link-time optimization, one run had a p99 of 44, 64 and 105 ms at 25,000, 100,000 and 250,000/s, and no unknown
outcome. At 100,000/s it cost 300 µs and 2.9 packets. So these VMs would prefer the longer limit, and Pinned-18 the shorter.

- **Busy time alone cannot choose the length.** A VM's loop at 25,000/s is as busy as a pinned one with four times the requests, and
  only the second gains much. So the limit also follows the request rate.
- **Two event loops gain nothing from ticks.** They have no phases, and one handles events while the other pauses.
- **BBR** limits a connection to 4 packets per round trip for 2% of the time. The evidence is one pair of runs; at 250,000/s it had 394
  against 129 ms.
- **Reading 128 cached keys on the loop in place of 32** was not separable from noise. In the simulator it made a scanned database
  cause refusals for its neighbor, so it was reverted.
- **The slowest VMs set the p99.** Three or four of 81 lost 0.5 to 1 vCPU to their hosts. Other runs with one loop and CUBIC had 105 to
  148 ms at 100,000/s; in one that we examined, the slow commits were in those VMs' regions. No tick length helps with that.

## The first policy against the release

Three alternating runs of `26ebd78` and `05ee2021`, without link-time optimization. Cells are p50/p99 in ms above the RTT.

| Set-up | Release | With ticks |
|---|---|---|
| Pinned-18 | 15.9/21.9, 16.2/22.6, 16.2/24.1 | 21.5/30.3, 20.9/29.2, 20.3/27.8 |
| 27 nodes, with the seconds of steal | 27.7/72 (36), 30.4/88 (54), 37.7/114 (91) | 29.3/53 (29), 31.1/58 (45), 25.2/38 (0) |

**On a quiet host the tick costs latency:** 6 ms at p99 on Pinned-18, for 39% less CPU. The release once had 18.3/28 on 27 quiet nodes, with
link-time optimization. A busy target of 12% lengthens the tick of a loop that has CPU to spare.

## The second policy

The sweeps below changed constants every 3 s, and counted the last 2. Nodes recorded histograms of each step. Cells are p50/p99 in ms.

### Where the time goes

With the first policy. Each row includes the rows below it.

| Step | Pinned-18 | 27 nodes | VM-81, 25,000/s | 100,000/s | 250,000/s |
|---|---|---|---|---|---|
| Remote commit, minus the RTT | 21.1/28 | 26.0/39 | 22.7/40 | 31.9/58 | 43.4/162 |
| Local commit, at the client | | | 20/33 | 27/50 | 34/135 |
| Local commit, at the gateway | 13.8/19 | 19.5/30 | 15.9/26 | 19.5/35 | 23.6/78 |
| At the leader, with any slow reads and polls | 13.8/24 | 15.9/24 | 15.9/28 | 19.5/32 | 21.5/70 |
| From a log submission until it is durable | 10.8/14 | 11.8/19 | 11.8/22 | 11.8/17 | 11.8/22 |
| One sync | 8.7/11 | 8.7/15 | 8.7/16 | 8.7/14 | 8.7/17 |

The histograms have steps of about 10%. **Replication is the smaller part of a tick's cost.** On Pinned-18, going from 1 to 3.2 ms added 4 ms,
of which under 1 was inside the region. The rest is the three waits for a packet from a client or from another region. So we did not build a
wake-up for Raft messages, which would add about 900 wake-ups per second by our estimate.

### Round 1: the length

Pinned-18 is the median of three sweeps, with under 1 core of steal. VM-81 is one sweep. Below 3 ms, the end of every sync ended the tick.

| Tick, ms | Syncs | Other change | Pinned-18 | Its µs, packets | VM-81, 25,000/s | 100,000/s | Its µs |
|---|---|---|---|---|---|---|---|
| First policy | 2 | | 21.1/28 | 276, 2.55 | 22.7/40 | 31.9/58 | 353 |
| 0.5 | 2 | | 15.8/21 | 405, 3.85 | 21.9/37 | 27.9/86 | 392 |
| 1.5; on VMs 1.2 | 2 | | 18.1/25 | 324, 3.13 | 23.6/40 | 28.2/53 | 375 |
| The same | 3 | | 17.3/23 | 342, 3.24 | 24.4/43 | 28.4/54 | 386 |
| **The same** | **3** | **SDK pause of 1 ms** | **16.8/22** | **354, 3.42** | | | |
| The same | 3; on VMs 2 | No SDK pause | 15.7/21 | 367, 4.01 | 22.8/38 | 27.8/57 | 380 |
| The same | 3; on VMs 2 | An entry per 2.5 ms; on VMs 3.5 | 18.1/24 | 324, 2.98 | 24.8/40 | 29.1/52 | 367 |
| 2.3 | 2 | | 19.6/27 | 294, 2.72 | 27.3/48 | 30.4/55 | 353 |
| 3.2 | 3 | | 20.4/28 | 283, 2.46 | 29.3/50 | 31.5/54 | 352 |
| 4.7 | 2 | | 24.2/35 | 240, 2.08 | 32.8/55 | 36.4/60 | 313 |

- **All variants lie near one line:** on Pinned-18, 1 ms of the median costs about 20 µs. No constant gives both the release's latency and half
  its CPU. We chose latency, because those cores are more than half idle. Doubling `NORMAL_SYNC_PERCENT` gives the row of 3.2 ms.
- **Pacing the entries** is on the same line, so it is not worth a mechanism.
- **Timer lateness is no signal of pressure.** Its median was 0.1 ms on every machine and at every load, because the loop preempts other threads
  when it wakes. It waits for a core *during* its work: for 13, 18 and 25% of the time at the three rates of VM-81. Elapsed busy time includes that.
- **A formula replaced the controller,** whose target of 12% held nearly every loaded loop at the limit. The evidence for a longer tick under
  pressure is weak: 27 nodes with 7 cores of steal had a p99 of 69 ms with the first policy, and 83 to 211 with shorter ticks.

### Round 2: a hop in regions of 3

On 27 nodes, gateway to leader and back took 3.6 ms. In two sweeps with a tick of 0.5 ms, affinity without the SDK's pause changed 25.5/50
to 22.6/48, and 21.3/40 to 20.0/40. With the pause of 1 ms it gained only 0.4 and 1.3 ms. So small regions now have preferred gateways for
remote callers, and a client with 3 gateways does not pause. The sweeps also had local affinity, which stays off because of hot databases.

### Round 3: the hot leaders of VM-81

At 100,000/s, three leaders had 65 to 74% of the slowest 2% of requests, and at 250,000/s over 90%. Their loops ran for only half of the time, and waited for a
core for a third, because the VM's network tunnel takes 0.8 cores at a higher priority. Their profile is flat. These are single runs or sweeps:

| Variant | p99 at 100,000/s | At 250,000/s |
|---|---|---|
| Default | 53; 52 | 99; 115 |
| No transparent huge pages | 54 | 110 |
| A time slice of 3 ms for the loop | 52 | 111 |
| The loop at nice -10 | 53 | 138 |
| Apply, flush and compaction at nice +5 | 50 | 98 |
| Apply in the idle class, against 53 and 153 in the first sweep | 69 | Timeout |
| Cold reads on the loop, in that sweep | 57 | 236 |

None is a clear gain. A periodic flush took a fifth of the loop's CPU time for 2 s, so the flush thread now has the priority of compaction. That
change was not measured by itself.

These runs preceded the credits that follow the queue delay. Three later runs had them, and in 13 s at 250,000/s their
remote p99 was 198, 426 and 305 ms: 2.6 to 4 times the local one, against 1.3 times here. Two of the three also had a VM that lost half of its time. We suspect that
a remote flow's window drains the client's backlog too slowly, and did not isolate it. That window now starts later, as in the runs below.

## VM-81 with 50 s at the peak

`e867c73a` alternated with the release `26ebd78` on the same VMs, each from its own `kuroshio init`: one event loop against two. A run had 60,000 databases,
8 s of warm-up, and then 10, 10 and 50 s at the three rates, with a request timeout of 5 s. The flush at 60 s was due about 17 s into the last rate.
Cells are the median of the per-second remote p99 at 25,000 / 100,000 / 250,000/s, without each rate's first 2 s. R means that over 1% had no outcome
in at least half of the seconds. CPU and packets are at 100,000/s. Each run verified 46 to 51 million answers, with no violation.

| Run | `inventory` | `season_counter` | `leaderboard` | `matchmaking` | `rate_limiter` | No outcome | CPU, µs | Packets | Steal, % |
|---|---|---|---|---|---|---|---|---|---|
| New 1 | 41/58/100 | 44/58/R | 39/50/76 | 43/55/101 | 45/64/89 | 249,975 | 353 | 3.18 | 4.9/4.9/4.4 |
| Release 1 | 47/71/567 | 32/54/107 | 47/74/470 | 47/73/178 | 41/59/113 | 254,401 | 393 | 4.23 | 4.6/4.6/7.3 |
| New 2 | 38/54/R | 40/59/106 | 38/51/82 | 37/53/101 | 37/50/82 | 47,698 | 350 | 3.24 | 4.5/4.0/3.8 |
| Release 2 | 38/63/143 | 31/51/94 | 38/67/438 | 39/62/122 | 39/60/133 | 37,475 | 391 | 4.21 | 3.5/4.3/7.4 |
| New 3 | 37/58/R | 30/48/77 | 37/53/87 | 36/51/78 | 37/53/89 | 49,927 | 349 | 3.23 | 4.5/4.3/4.0 |
| Release 3 | 40/57/116 | 40/58/124 | 36/51/109 | 37/57/113 | 38/55/104 | 0 | 391 | 4.24 | 4.5/4.2/6.9 |

- **One class had over 99% of each new run's refusals.** They began 9 to 17 s into the peak, so twice before the flush. In the home region of that class's hottest
  database, one event loop ran for 51% of the time and waited for a core for 43 to 45%. The release's refusals came mostly in the last 25 s.
- **A later start of the flow's limit** [does not help](delay-based-credits.md#a-start-delay-of-300-ms).
- **Three or four of 100 subscribers lagged** after each new run, and none in the release. We did not find the cause, or try the new version with two event loops.

### Power loss

One run of the new version offered 50,000/s for 110 s, with a request timeout of 60 s. One zone of india lost its unsynced writes, and 23 s later so did all 18 nodes
of us-east and singapore, the homes of most hot databases. They restarted on the same data after about 5 s, with 1 to 4 history segments each, and were
ready in 1.1 to 2.9 s. All 81 nodes were ready at the end. Of 21 million verified answers none was wrong, and every database was verified to the end.
Of 5.5 million transactions, 6,693 ended as `overloaded`. Only one node had a segment 67 s after the start, so the first flush ends later than that.

## What remains

A hot leader is also a gateway, a follower and the leader of other databases until the controller moves them, after 60 s.
The profile is flat. The log's threads take about 14% of a node's CPU, with 4 wake-ups per sync. A transaction sends 2.2 KB, which alone
fills 1.6 packets. Follower feed polls still decode every unapplied entry; all foreground jobs together were 4% of the CPU on Pinned-18.
