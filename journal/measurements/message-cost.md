# The cost of a transaction's messages

## Problem

On VM-81 a transaction of `arcade.toml` cost 3.3 packets, 2.2 KB and 363 µs, against targets of 2.0 packets and 200 µs. Longer
[ticks](../decisions/tick.md) save both but add latency, so we looked for savings that add none.

**We saved up to 10% of the packets, bytes and CPU of the mix on scaled-down clusters, which is far from the targets.** The waste was in the
change feed. Most other packets are one write per peer and tick, or the copy that repairs a loss.

## Method

Clusters ran on the loopback of one 8-vCPU AMD EPYC VM, with 6,000 databases, 100 subscribers, 1% loss, an 8 ms fsync and 1,250
transactions/s per node, for 12 s after 12 s of warm-up. Comparisons had an MTU of 1,500. Builds had frame pointers and no link-time
optimization. Totals include the clients' packets. "3 × 4" means 3 regions of 4 nodes. Subscribers weigh more here than in a large cluster.

The CPU time of one binary varied by 15% between runs. So small effects were measured in *pairs*: both clusters run at once on the same VM.

## Accounting

A temporary build recorded every message and write of 3 × 4 nodes, which saturated the VM. Per transaction, before the changes:

| Hop | Message | Count | Bytes |
|---|---|---|---|
| In a region | Append | 0.47 | 527 |
| | Its acknowledgment | 0.22 | 5 |
| | Heartbeat and reply, mostly for read barriers | 0.46 | 15 |
| | Feed poll, refusal and page | 0.26 | 142 |
| | Forwarded request and result | 0.02 | 3 |
| Between regions | Commit and outcome | 0.94 | 115 |
| | Read and result | 0.20 | 54 |
| | Feed poll and page | 0.05 | 129 |
| | Copies, parity and QUIC | | 383 |

Those were 0.91 TCP segments in 0.63 writes, and 0.83 UDP packets. Pings and reports were below 0.001 each, and no append carries only
a commit index. Unrecorded runs added 0.2 bare acknowledgments between peers, 1.0 client packets and 0.25 bare client acknowledgments.
With the remote share lowered to VM-81's rate per link, a replay gave 1.15 UDP packets with one copy, and 1.33 with two.

The profile is flat: shard turns 20%, the log's threads 16%, QUIC 15%, client streams and sockets 15%, apply 11%, TCP peers 9%.

## Rounds

| Bottleneck and evidence | Change | Gain |
|---|---|---|
| Each poll of a follower decoded all unapplied entries | They are indexed by database, once | Not isolated. Probably most of the one-region row below |
| The leader's own router sent polls to followers, so their pages crossed its node twice | It asks its own replica | 2 × 4: peer data packets 1.09 to 1.03, bytes −5%, together with the last three rows |
| Only 49 of 128 feed bytes between regions were new to their region. The SDKs rotated the polls, so every gateway fetched every feed | Polls stay on one gateway | 2 × 4, two runs each: packets 3.21 to 3.05, bytes −5%, CPU −6% |
| A gateway's shared poll ended if a page arrived between two polls of its subscriber, who then fetched that page again | It continues for 200 ms | 1 × 4, two pairs: CPU −3%, bytes −4%. With the previous row, no duplicate crosses regions |
| A link sent two copies for its first 2,500 units: about 25 s on VM-81 (computed) | Five repaired losses suffice | Echo below: bytes −9%, packets −2%. **Nothing on a link that has converged** |
| Feed pages were most of the fragmented bytes | LZ4 for a message above one packet, between regions | Offline: pages −42%, scans −8% |
| A trace showed two `recvmmsg` calls per tick, and the second could repeat the phases | One call per poll of the runtime | Within the noise; at most 1% of the packets |

## Result

`081f396` against the same commit with only these changes, three runs each. No run reported a wrong answer. p99 is that of commits minus the RTT.

| Set-up | CPU, µs | Packets | p99, ms |
|---|---|---|---|
| 2 × 3 pinned, alternating: before | 374, 360, 367 | 3.93, 3.96, 4.06 | 36, 36, 35 |
| After | 349, 332, 327 | 3.69, 3.53, 3.59 | 34, 35, 34 |
| 3 × 4 saturated, alternating, 1 to 9 s of steal: before | 323, 322, 331 | 3.20, 2.90, 3.30 | 68, 124, 50 |
| After | 304, 306, 311 | 3.02, 3.09, 3.05 | 52, 47, 42 |
| 2 × 4 at half the rate, pairs: before | 555, 527, 527 | 4.55, 4.98, 4.89 | 58, 50, 40 |
| After | 541, 495, 526 | 4.44, 4.84, 4.65 | **211**, 45, 40 |
| 1 × 4, pairs: before | 328, 308, 321 | 2.73, 2.76, 2.71 | 25, 25, 26 |
| After | 311, 302, 313 | 2.74, 2.77, 2.59 | **69**, 25, 26 |
| 1 × 3 at 40,000/s without a disk delay, alternating: before | 117, 110, 114 | 1.34, 1.26, 1.29 | 74, 125, 124 |
| After | 101, 102, 102 | 1.29, 1.34, 1.36 | 66, 64, 66 |
| An untuned workload, 60 queues with 100 subscribers, 2 × 4 at 1,500/s, pairs: before | 1,722, 1,881, 1,852 | 17.9, 17.8, 17.9 | 26, 31, 31 |
| After | 1,571, 1,650, 1,641 | 14.8, 14.0, 14.3 | 26, 37, 29 |

Steal was at most 2.5 s elsewhere. In the two bold runs the measured intervals differed, and the new version's had more steal.
Ten further alternations of 1 × 4 pinned had a p99 of 23 to 28 ms before. After, nine had 23 to 25 ms, and one with 23 s of steal had 66.

`echo_benchmark` with 1,800 requests/s on 6 nodes, for 22 s after 8 s; the p99 excess in ms of three simultaneous runs:

| Loss | Before | After |
|---|---|---|
| 1% | 6.7 to 7.0; 0.009% unanswered | 6.9 to 7.2; 0.019% unanswered, as on a link that has converged |
| 3% | 10.2 | 10.1 to 10.2 |
| 20 ms outages | 23.4 to 24.5 | 23.2 to 24.0 |

## Rejected

| Option | Result |
|---|---|
| The program's code on huge pages | CPU was 6 to 19% higher in four sequential runs, within the VM's drift. No gain |
| A per-thread stack of freed blocks in front of mimalloc, whose cold free list is the largest user-space symbol | CPU −1.4%, in each of six pairs by 0.3 to 2%. Not worth an unsafe allocator |
| LZ4 for each TCP write | Offline: 0.07 segments and about 0.05 acknowledgments fewer. One write mixes tenants, so its size would leak their content |
| First-fit packing of datagrams | Replayed: 0 to 4% of the UDP packets |
| Packets of 1,452 bytes | A further 2 to 10%. It needs path MTU discovery, and loses packets after a change of the path |
| One parity fragment for a message of two | A further 2 to 3%, for three times the residual loss of a copy |
| Request headers shorter by 8 bytes | A further 0 to 2% |
| Feed polls to the leader's gateway | Not built. It saves a hop, but puts all subscribers of a popular database on its leader |
| Prompt appends and read barriers for only one follower | Not built. A request would wait for that follower, not for the faster of two |
