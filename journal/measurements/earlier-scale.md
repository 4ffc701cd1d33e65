# Results on separate machines, up to `46e4bfa`

Measurements with one node per virtual machine. [The journal](scale.md) has the runs that failed.

| Measure | Target | Result |
|---|---|---|
| `arcade.toml` at 250,000/s, 27 nodes | Commit p99 ≤ RTT + 30 ms; ≤ 100 µs of CPU | The rate holds. **Missed:** p99 is RTT + 112 to 135 ms, at 163 µs |
| `arcade.toml` at 1,000,000/s, ≤ 250 cores | p99 ≤ RTT + 40 ms | **Missed.** On 216 cores 750,000/s holds, at a p99 of RTT + 120 to 160 ms. 1,000,000/s held for 10 s; over 80 s, 980,000/s completed |
| Throughput per node, 270 nodes against 27 | ≥ 80% | 81% and 84% by peak rate under overload, which is within the noise of the target |
| 1 core and 4 GiB for 30 minutes | Inside `memory_mib` | Met under steady load, bulk load and 3,500 concurrent scans. **One node of 108 exceeded it by 8%** while it sent a snapshot |
| At least 200 GB, in databases of skewed sizes | Restart time and repair rate | 262 GB before replication. A median of 5 s to restart; 65 MiB/s per lost node, [measured on 5.5 GiB](#repair) |
| Other databases' p99 during repair | Rises ≤ 25% | Over all databases, in one run. A node: +24%. A zone: **missed**, +63% |

No run had a violation. The runs under [Large state](#large-state) were verified only in part.

## Method

- The machines are AMD EPYC VMs with 4 GiB per vCPU, whose speeds differ by up to a factor of 2. The hosts withheld 4 to
  7% of the vCPU time of large VMs on average ("steal"), **but 25 to 50% from the worst VM of a cluster**, and 20 to 25% from 1-vCPU VMs.
- Packets have an MTU of 1,500 unless noted, and pass through a user-space tunnel on each VM. It takes 0.7 to 0.9 vCPU on large VMs, and as much CPU as the
  node on small ones. A bare UDP echo runs beside each node. A commit needs up to three round trips of that kind.
- The tunnels add the round trips of `regions.toml`, and 1% loss each way. `[testing.network]` is off. Japan and Korea share
  one location, without delay or loss between them. `testing.fsync_delay_ms` is 8.
- `kuroshio bench` runs [split](../../docs/reference/bench.md#split-runs) with TLS, and verifies every answer.
- Server CPU is that of the node processes, from `/proc`. Latency is remote latency minus the RTT.

## 250,000 transactions/s

27 nodes with `core_count = 2` on 6-vCPU VMs, 60,000 databases, 30 s, in alternating runs with clients on other VMs. They are older than the
other figures on this page, at commits up to `40d4ca5`. `baseline` has no TLS toward
clients. The other runs are three successive builds. Latencies are p50 / p99 / p99.9 in ms.

| Version | Commit | Read | CPU per transaction, µs | Steal, vCPUs of 162 |
|---|---|---|---|---|
| Current | 36 / 125 / 228 | 23 / 96 / 191 | 163 | 9.3 |
| `baseline` | 39 / 221 / 324 | 24 / 126 / 258 | 180 | 9.1 |
| Current | 33 / 112 / 231 | 21 / 82 / 190 | 164 | 8.8 |
| `baseline` | 39 / 114 / 240 | 29 / 111 / 244 | 181 | 10.1 |
| Current | 41 / 135 / 234 | 28 / 124 / 218 | 164 | 11.1 |
| `baseline` | 48; 2% of all transactions unanswered | 36 | 191 | 11.7 |
| Current, at 25,000/s | 24 / 64 / 93 | 12 / 49 / 74 | 856 | 9.9 |

The last row shows that these VMs miss the latency target at a tenth of the load. The WAN is a small part of it: a local
commit takes 28 / 92 / 198 ms in the third row. That run's tenant classes:

| Tenant | Commit | Read |
|---|---|---|
| `inventory` | 32 / 93 / 200 | 21 / 82 / 189 |
| `rate_limiter` | 33 / 95 / 199 | |
| `matchmaking` | 33 / 106 / 226 | |
| `leaderboard` | 33 / 93 / 200 | 22 / 83 / 195 |
| `season_counter` | 36 / 155 / 349 | |

## Up to 1,000,000 transactions/s

`arcade.toml` with 60,000 databases and 100 feed subscribers, on 54 nodes at commit `d17721e`.

- Each node is pinned to 4 of its VM's 8 vCPUs, 216 in all. **Its clients run on the other 4, and reach it over loopback.**
- At MTU 1,500 each region had 7 VMs, of which the slowest stayed idle. TCP uses CUBIC.
- Nodes have `worker_thread_count = 2`, and fixed windows of 2 to 3 ms in place of [ticks](../../docs/concepts/architecture.md#ticks). Where packets
  and wake-ups are as expensive as here, such settings [save about a third of the CPU](scale.md#from-600000s-to-1000000s) at 250,000/s.

The rate rose in steps in runs A, B and D; C started at the full rate. A p99 is the median of the per-second p99 of commits, in ms, and
"none" means that over 1% had no outcome within 10 s.

| Run | Offered per s | For, s | Completed per s | No outcome | p99 of `inventory` | p99 of the counter | CPU, µs | p99 of the echo |
|---|---|---|---|---|---|---|---|---|
| A | 250,000 | 10 | 250,000 | 0 | 72 | 132 | 207 | 19 |
| A | 500,000 | 10 | 500,100 | 0 | 69 | 105 | 136 | 19 |
| A | 750,000 | 10 | 750,600 | 0 | 158 | 295 | 110 | 27 |
| A | 1,000,000 | 10 | 999,500 | 0 | 144 | 266 | 93 | 24 |
| B | 750,000 | 22 | 748,200 | | 118 | 87 | | 28 |
| B | 1,000,000 | 22 | 993,600 | 0.3% | 651 | 1,974 | | 91 |
| C | 1,000,000 | 80 | 980,200 | 1.7% | None | None | 102 | 34 |
| D, MTU 60,000 | 750,000 | 22 | 748,200 | | 298 | 166 | 111 | 25 |
| D, MTU 60,000 | 1,000,000 | 22 | 989,400 | 0.4% | 289 | None | 96 | 26 |

The counter took 120,000 adds/s in run A, and 113,000 in run C, where the median commit took RTT + 43 ms. B and D count all their
missing outcomes in their second row.

**The limit is the leaders of the three most popular databases, not the cluster.** At 1,000,000/s the mean node uses 1.7 to 1.9 of its 4 vCPUs, and sends
230 to 250 Mbit/s. Those leaders use 2.4 to 3 vCPUs and send up to 790 Mbit/s, and fall behind when their host withholds a further 0.7. Larger
packets do not help. In run C the controllers began to isolate them after 60 s, which did not end the overload in the remaining 30 s. In each run, 12 to 18
subscribers had not caught up 5 s after the load.

## Node count

`uniform.toml` with 200 databases per node and default retentions, on 1-vCPU VMs in 9 regions. The rate rises every 8 s.
The peak is the best step, and is reached under overload. Settings are the defaults, and clients have VMs of their own. The two sizes ran
one after the other on the same VMs, once at each commit.

| Offered per node and s | 2,000 | 3,000 | 4,000 | 5,000 | 6,000 |
|---|---|---|---|---|---|
| Completed per node, 27 nodes, `d17721e` | 2,002 | 2,945 | 3,910 | 3,844 | **5,638** |
| 270 nodes | 2,007 | 2,984 | 3,222 | 4,414 | **4,560** |
| 27 nodes, `aad107e` | 2,010 | 3,005 | 3,932 | **4,732** | 4,442 |
| 270 nodes, with too few clients | 1,980 | 2,778 | 3,329 | **3,998** | |

The peak of 270 nodes is 1,230,000/s in all. Neighboring steps differ by more than the margin to the target. At 2,000/s the p99 is about 250 ms with 27
nodes and 510 to 590 ms with 270, where the echo's is 40 to 65 ms. From 3,000 to 5,000/s, over 1% of the transactions get no outcome within 5 s.

Both sizes leave the node about 0.3 vCPU. Without [gateway affinity](../../docs/guides/retries.md#choice-of-the-gateway), a node in a region of 30
forwards requests over 29 connections, nearly each in a packet of its own. On one machine, at 2,000/s per node, a node of such a region
handles 5.2 to 5.7 packets per transaction with affinity, and one in a region of 3 handles 4.8 to 5.2 ([journal](node-count.md)).
Clients other than the Rust SDK cause about 8.5.

## Start and bulk creation

`scripts/measure-catalog-scale.py` ran 972 processes, as 9 regions of 108, on 9 VMs with 8 EPYC cores each. Every replica of the
catalog and of a control shard was limited to 15% of a core. The links had the RTTs of `regions.toml` and 1% loss, and an fsync took 8 ms.

| Situation | Time | Steal time |
|---|---|---|
| All nodes are ready after the founding | 21.4 s | 0 to 7% |
| One call from australia, 199 ms from the catalog, creates 60,000 databases | 63.9 s, and 66.1 s until every copy has them | 2% on its VM |
| 108 nodes of one region that have lost their copies are ready | 10.0 s | 1% on their VM |
| All nodes are ready after all were killed | 6.8 s | 1 to 8% |

During the creation, all 6,914 commits to 27 existing databases succeeded, with a median of 0.15 s and a maximum of 1.75 s. Each figure
is one run, on VMs whose speed varies and whose traffic passes through tunnels.

## Small machines

Nodes have 1 vCPU and 4 GiB, in one region, with an MTU of 60,000 and no added delay. Each figure is from a single run.
[The journal](../decisions/memory.md#on-small-machines) has the commits, and what failed on the way.

### Memory and disk under steady load

3 nodes with `memory_mib = 1024` ran `uniform.toml` at 4,000/s for 34 minutes, with retentions of 2 minutes. All 8.2 million
answers were verified, and none was unknown.

| Minutes | 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 | 30–35 |
|---|---|---|---|---|---|---|---|
| Highest sample of resident memory, MiB | 671 | 764 | 767 | 769 | 767 | 767 | 767 |
| Highest disk use, MiB | 278 | 495 | 701 | 890 | 881 | 907 | 855 |

The kernel's peak was 809 MiB. From minute 20 disk use swings between about 420 and 910 MiB with compaction.

### Large state

108 nodes with `memory_mib = 2400` ran `uniform.toml` at 10,000/s for 30 minutes. Meanwhile 12 clients loaded parts of
`large-state.toml`, whose rows have 16 KiB, at up to 22 GB per minute. The result was **262 GB before replication**, in 39,000
databases: the median has 1 MB, the largest 1.5 GB, and 1% of them hold a third. The median node stored 7.0 GiB of rows in 9.8 GiB
of disk, and the fullest used 16 GiB at its peak.

| Phase | Peak resident memory of the median node, MiB | Of the highest |
|---|---|---|
| Loading, 16 minutes | 1,633 | 1,984 |
| Loading after a restart of all nodes, and the start of a repair | 1,594 | 2,068 |
| 3,474 concurrent scans with pages of 4 MiB, warm caches | 1,804 | 2,335 |
| Snapshots for repair and balance, 9 minutes | 1,903 | **2,597**; the next was 2,300 |

The node above the limit stayed there for less than 20 s, while a snapshot's feed replaced its block cache. Snapshots now bypass
that cache. That was measured only on one machine, where a sender's growth fell from up to 219 MiB to 8.

| Measure | Result |
|---|---|
| The scans | 54 GB in 69 s, without a dropped message. Every row of those databases was verified; the other 208 GB were not |
| Restart of all nodes within 5 s after `SIGKILL`, under load, with 4.9 to 9.4 GiB each | Listening after a median of 0.5 s. Ready after a median of 5.3 s, and 106 nodes within 11.2 s. Two needed a snapshot of one shard |
| The 10,000/s load through all of this | 9,994/s completed, with a commit p50 of 53 ms and a p99 of 871 ms; 0.08% had no outcome. 18 million answers were verified. 50 of its 5,400 databases were not verified to the end, because unknown request ids had expired |

**Extrapolation, not measured.** 8 TB with 3 replicas on 1,000 such nodes is 24 GB of rows per node, 3.2 times the above, in 3 shards
of 8 GB. At [65 MiB/s](#repair) a lost node is then repaired in 6 minutes, plus the time for their feeds.
A restart reads only the retained log, about 270 MiB here, so we expect seconds at that size too. No share of `memory_mib` grows with
the rows, but a smaller part of them is cached.

## Repair

One run of `repair.toml` at 15,000 commits/s, on 12 two-core VMs in 3 zones of one region, with an 8 ms fsync, `repair_delay_ms = 4000` and 1.4% steal time.
One node was killed, and after its repair a zone of 4. All 1.6 million answers were verified. Latencies are medians of the per-second commit p99 of all databases, in ms.

| Lost | Copied | p99 before | After the loss | During the repair |
|---|---|---|---|---|
| A node | 1,358 MiB in 21 s: 65 MiB/s | 25 | 30 | 31 (+24%) |
| A zone | 5,706 MiB in 54 s, of which the last 35 came after the load | 25 | 34 | 41 (+63%) |

The target of 100 MiB/s is **missed**: the three receivers took 21, 26 and 47 MiB/s, and the slowest decides. A second run reached 50 MiB/s. One bare
TCP stream between these VMs carries 51 MiB/s. `scripts/measure-repair.py` runs this experiment on one machine; [the journal](../decisions/repair.md) compares versions.

## Known limits

- On a saturated link, a repair gets the share of one TCP connection, and [slows the writes](../../docs/internals/replication.md#log-truncation-and-snapshots) of its shard.
- `memory_mib` is kept by admission and has [exceptions](../../docs/reference/configuration.md#memory).
- The controller kept moving replicas for balance in the 10 minutes after the large load, and moved some shards twice.
- A node that is slower than its load delays every request that passes through it, as a gateway, an ingress or a leader
  ([measurements](../decisions/overload-control.md#result)).
- A gateway's shared poll of a feed takes 10,000 events per round trip, so a distant stream falls behind a database that commits faster.
