# Ticks

## Problem

On small machines a transaction cost over 400 µs and 4 to 6 packets, against about 30 µs in large batches. The fixed
[event window](event-coalescing.md) of 500 µs was too short to make messages share packets, and a longer one slowed quiet nodes.
On Pinned-18 the packets per transaction were: 3.0 with data between peers, 0.7 bare acknowledgments between peers, 1.0 between regions,
1.2 with client data, and 0.3 bare client acknowledgments.

## Method

The set-ups are in [Performance](../docs/performance.md#small-machines). Builds had no link-time optimization. In a *sweep*, all nodes of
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

## The final code against the release

Three alternating runs of `26ebd78` and `05ee2021`, without link-time optimization. Cells are p50/p99 in ms above the RTT.

| Set-up | Release | With ticks |
|---|---|---|
| Pinned-18 | 15.9/21.9, 16.2/22.6, 16.2/24.1 | 21.5/30.3, 20.9/29.2, 20.3/27.8 |
| 27 nodes, with the seconds of steal | 27.7/72 (36), 30.4/88 (54), 37.7/114 (91) | 29.3/53 (29), 31.1/58 (45), 25.2/38 (0) |

**On a quiet host the tick costs latency:** 6 ms at p99 on Pinned-18, for 39% less CPU. The release once had 18.3/28 on 27 quiet nodes, with
link-time optimization. A busy target of 12% lengthens the tick of a loop that has CPU to spare, so that is the first thing to revisit.

## What remains

The profile is flat. The log's threads take about 12% of a node's CPU, with 4 wake-ups per sync. A transaction sends 2.2 KB, which alone
fills 1.6 packets. Follower feed polls still decode every unapplied entry; all foreground jobs together were 4% of the CPU on Pinned-18.
