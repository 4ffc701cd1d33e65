# Scale on separate machines

## Problem

Until now the 27 nodes shared one machine. [The manual](earlier-scale.md) has the method and the current figures. All
figures here are single runs, and none had a violation.

## Collapse at 375,000/s, and the retry budget

`arcade.toml` on 27 VMs with 8 vCPUs held 250,000/s and collapsed above it. The tunnels of the two busiest regions were saturated.
But the completed rate fell below what they had carried before, so something multiplied the load. Each gateway had
retransmitted 1.2 to 4.5 million requests in the first run below, more than it had received. A gateway repeats a relayed request
100 ms after the round trip, so once queues add 100 ms, every request is sent up to five times.

| Variant | Offered per s | Completed per s | Of those, the counter |
|---|---|---|---|
| 4 event loops | 500,000 | 389,000 | 465 |
| 4 event loops | 375,000 | 303,000 | 1,828 |
| 2 event loops, window 2 ms, request interval 3 ms | 500,000 | 427,000 | 24,683 |
| 1 event loop, 6-vCPU VMs | 250,000 | 219,000 | 0 |
| **4 event loops, retry budget** | 500,000 | 499,900 | 60,440 |

The budget allows a router one timeout-driven retransmission per 50 requests, plus 200 per second and a burst of 1,000.
Failover does not use it: a suspect ingress, a lost connection and a new leader still resend everything.

The last row also has the changes for capped links. The budget alone was measured on 27 1-vCPU nodes, with a rate
that rises from 27,000/s to 162,000/s in six steps of 8 s:

| Version | Completed per s at 108,000 offered | At 135,000 | At 162,000 | Unknown outcomes |
|---|---|---|---|---|
| Before both, two runs | 104,000; 101,000 | 86,000; 91,000 | 78,000; 102,000 | 15,730; 1,882 |
| Changes for capped links only | 105,000 | 79,000 | 63,000 | 99,202 |
| And the budget | 107,000 | 127,000 | 56,000 | 0 |
| The same on a later commit | 99,000 | 71,000 | 128,000 | 35,628 |

These runs vary too much to show a gain of the budget by itself, and it does not remove the collapse: in one run the rate ended at
28,000/s, for a reason that we found [later](../decisions/overload-control.md). The evidence for the budget is the retransmission counts and the arcade run.

`routing.prefers_leader` and more shards were not tried. The first triples the links and so the packets, which were the
bottleneck; the busiest shard thread was half idle. Doubling the nodes to 54 did not shorten the tail, because the leader of a popular
database has one tunnel however many nodes there are.

## From 600,000/s to 1,000,000/s

We had concluded that the tunnels were the limit, because they used 0.85 to 0.95 vCPU. That was wrong. A tunnel uses 0.65 vCPU at
a quarter of that load, and handles more packets per wake-up as the load rises; one later sent 70,000 packets/s and received
49,000. The main limit was [the change feed on two leaders](../decisions/feed-fan-out.md).

These runs had 54 nodes on 4 of 6 vCPUs, with the clients on the same VMs. p99 is the median of the per-second p99 of `inventory`,
minus the RTT, in ms. The rows of one group shared a cluster.

| Variant | p99 at 250,000/s | 500,000/s | 750,000/s | 1,000,000/s | CPU at 250,000/s, µs | Packets/s per node there, each way |
|---|---|---|---|---|---|---|
| MTU 60,000, defaults | 97 | 365 | 1,106 | 2,621 | 287 | 14,500 |
| Window 2 ms, request interval 4 ms, 2 event loops, 1 shard per node | 58 | 185 | 655 | 1,745 | 203 | 10,700 |
| | | | | | | |
| MTU 1,500, that tuning with 2 shards, no subscribers, BBR | 50 | 72 | 90 | | 224 | 13,300 |
| The same with CUBIC | 44 | 57 | 86 | | 216 | 13,600 |
| | | | | | | |
| MTU 1,500, subscribers, feed on followers | | 74 | 108 | 737 | | |
| The same with 3 event loops, `balance_delay_ms = 5000`, `hot_requests_per_s = 10000` | | | 512 | 4,227 | | |

- **Longer windows help on these VMs**, where every packet and wake-up is expensive. The defaults stay: with cheap packets, a window
  of 2 ms would only add its length to each hop.
- **BBR**, the VMs' default, was slightly worse than CUBIC, but its run also had more steal. We kept CUBIC, and changed no code.
- **Eager balancing hurt.** The controllers started 994 database moves in 75 s, and moved some replicas of the counter's region twice, while its
  nodes had no spare CPU. The counter's own shard did not raise its rate, and 64,000 transactions got no outcome. The controller weighed request rates, and did not
  know that a node was saturated; it now gives nothing to a node at 70% CPU.
- **One slow VM sets the p99.** Each cluster had a VM that lost about 2 of its 6 vCPUs to its host, in every run. It is also the ingress for a sixth of its
  region's remote traffic, and gateways leave an ingress only when it is silent. Not built: choosing the ingress by latency.
- **The leader of the top leaderboard** used the most CPU, 2.7 to 3 vCPUs. Its 5,000 scans/s exceed what a database may read on the event loop per
  turn of 4 ms, and each further scan wakes a thread. Not built: one job for several scans.
- **Sending straight to the leader was worse.** With `routing.prefers_leader` and `ingress_count = 6`, 952,000/s of 1,000,000/s completed in 15 s,
  against 980,000/s over 80 s on the same VMs. The busiest leader then sent 38,000 datagrams/s in place of 16,000, and its sockets dropped packets.
- **A start at the full rate does not recover.** After a ramp, 1,000,000/s held for 10 s. From a cold start, the hot databases began with a backlog, and their leaders
  had no capacity left to clear it: 1.7% of 80 s got no outcome. The two runs had partly different VMs, so the start is only the probable cause.
- **Choosing VMs helped little.** A CPU probe missed the worst VM, and a VM that had lost 0.3 vCPU in one run lost 3.8 ten minutes later.
- More than 2 shards per node, and more and smaller nodes, were not tried with `arcade.toml`. Neither divides one database's leader.

## Out of memory

The benchmark's final scan reads up to 512 databases per worker, in pages of 4 MiB. With 9 workers, the median resident memory of
48 small nodes rose from 1,393 to 2,503 MiB within two minutes, and five were killed. Every node had dropped 1,000 to 12,500
messages from full send queues. Those were bounded per peer, at 32 MiB: harmless with the 2 neighbors of every earlier
test, and 1.5 GiB with 47. We did not take a heap profile, so other buffers may share the blame.

Now each queue is limited to 1 MiB while all together hold 128 MiB. A scan overload after a restart peaked at 1,556 MiB, but we
have no run of the old version under that load, and a node later reached 2,500 MiB during repairs. Dropping a result wastes its read. The complete fix, not built, is to reserve a
result's memory before the read runs.

## Elections under bulk traffic

The first load, with 288 MiB in flight from 9 workers, failed after a minute: one shard had passed 40 terms with "no quorum
answers the leader". With about 72 MiB in flight, 35 GB loaded in about 12 minutes. To get that window without a code change we added 12
tenants of one key, since the benchmark divides its window among the tenants. The 48 nodes logged 1,147 leaderships in 23 minutes.

Each election restarts the shard's snapshots. After the five kills, 13 replicas had still not caught up 8 minutes later, with a restart of all nodes in between; most finished within 6 minutes once the scans had ended. Not built: an
election timeout that grows with the recent elections, and a snapshot that continues under a new leader.

## A repair run that lost its quorum

The first repair run killed a node and, 30 s later, another zone. A node receives one snapshot at a time, so the first repair was
not finished, and three shards lost two replicas. They stayed unavailable, as specified. We repeated the two faults on separate clusters.

## Repair of a zone

Ten of the zone's 12 replicas were restored 39 s after its loss, 17 s of which passed before the first copy. The last two went to the same node one after the
other, and each took 16 s where earlier ones had taken a few. We did not find out why; a larger shard under the snapshot's rate limit would explain it.

## A wrong CPU figure

The benchmark reported 106 µs per transaction against the baseline's 179, a gain of 41%.
The processes' counters said 163. The sampler's timeout of 1 s was shorter than a TLS handshake and response at a round trip of
200 ms, and it silently omitted 9 of the 27 nodes. The baseline has no TLS, so it was counted in full. The timeout is now 5 s,
and a node that cannot be sampled makes the figure `null`. The next run reported 163 µs, as did the counters.
