# Performance on one machine and on 81 VMs, up to `93b4879b`

Except for VM-81, these figures are from one machine; [Scale](earlier-scale.md) has more on separate VMs. Each cell lists its runs in order.
**† marks a run in which the hypervisor withheld more than 10 s of CPU time.** No run had a wrong answer.
[Interface performance](interface-performance.md) compares the client interfaces.

## Cost of the fixes

`93b4879b` has most of the fixes since the release `46e4bfa`. The two alternated on an idle 32-core AMD EPYC VM, with link-time optimization and
the load and network of the [headline](#headline). Times are in ms, and latencies are minus the RTT. No transaction was left without an outcome.

```sh
scripts/measure-performance.sh target/release/kuroshio headline kill pause
```

| Measure | `93b4879b` | `46e4bfa` |
|---|---|---|
| Commit p50 | 25.1†, 18.4, 23.9† | 20.4†, 17.9, 26.3† |
| Commit p99 | **84.9†**, 40.3, **157†** | 41.1†, 38.1, 48.6† |
| Commit p99.9 | **167†**, 53.9, **248†** | 70.4†, 57.3, 60.3† |
| Strong read p99 | 19.3†, 28.5, 20.2† | 18.7†, 18.9, 21.5† |
| Server CPU per transaction, µs | 140†, 151, 144† | 148†, 136, 132† |
| Steal time of those runs, s | 65, 0, 16 | 50, 1, 109 |
| Time without a commit, leader killed | 61, 48, 60 | 64, 60, 67 |
| Time without a commit, leader paused for 2 s | 359, 355, 361 | 389, 368, 380 |

The median CPU time is 6% higher, and a failover takes no longer. **In the runs with steal time, the commit p99 is 2 to 3 times the release's**; the cause is unknown.

All other sections predate these fixes. There, "current" is at most `46e4bfa`, and "release" is its predecessor.

## Small machines

Both set-ups run `arcade.toml` with 1% loss and an 8 ms fsync. Latency is the p99 of commits minus the RTT; on VM-81 it is that of
`inventory`, as a median over seconds. CPU and packets are per transaction. The current version, with [ticks](../../docs/concepts/architecture.md#ticks),
alternated with the release before them. Neither had link-time optimization, which saves up to 10% of the CPU.
[The journal](../decisions/tick.md) has other variants.

| Set-up | Measure | Target | Current | Met | Release |
|---|---|---|---|---|---|
| Pinned-18, 22,500/s | p99, ms | 30 | 21.7, 29.7, 22.1 | Yes | 21.8, 20.8, 22.1 |
| | p50, ms | | 16.5, 16.5, 16.4 | | 15.6, 15.9, 16.3 |
| | Strong read p50, ms | | 6.6, 6.6, 6.5 | | 4.4, 4.5, 4.7 |
| | CPU, µs | 218 | 271, 263, 270 | **No** | 398, 417, 439 |
| | Packets, with the clients' | 2.55 | 3.19, 3.21, 3.23 | **No** | 6.20, 6.18, 6.12 |
| VM-81, 25,000/s | p99, ms | No rise | 41, 38, 37 | Yes | 47, 38, 40 |
| VM-81, 100,000/s | p99, ms | 45 | 58, 54, 58 | **No** | 71, 63, 57 |
| | CPU, µs | 200 | 353, 350, 349 | **No** | 393, 391, 391 |
| | Packets that nodes send | 2.0 | 3.2, 3.2, 3.2 | **No** | 4.2, 4.2, 4.2 |
| VM-81, 250,000/s | p99, ms | 60 | 100, refused, refused | **No** | 567, 143, 116 |
| | That of `season_counter` | 60 | Refused, 106, 77 | **No** | 107, 94, 124 |
| | That of `leaderboard` | 60 | 76, 82, 87 | **No** | 470, 438, 109 |
| | CPU, µs | | 174, 170, 169 | | 196, 193, 189 |
| | Packets that nodes send | | 2.0, 2.0, 2.0 | | 2.5, 2.5, 2.5 |
| | Thousands of transactions without an outcome, of 12,500 | 0 | 250, 48, 50 | **No** | 254, 37, 0 |

- **Pinned-18** has 3 regions of 6 nodes on one host, each on a core of its own. Each run had 6,000 databases, and lasted 8 s
  with under 1 s of steal. In the run with 29.7 ms, the load generator itself sent 12 ms late at p99.
  `scripts/measure-pinned.py target/release/kuroshio` runs it, for any `--workload` and `--rate`.
- **VM-81** has 9 regions of 9 two-core VMs, with TLS, an MTU of 1,500 and each version's default settings. The rates lasted 10, 10 and 50 s, and
  the last included the first periodic flush. Steal was 3 to 7% on average, and up to 63% of one core on the worst VM. Under load, each VM's network tunnel took
  about 0.8 of its two cores, and the VMs' processors differ. "Refused" means that over 1% ended as `overloaded` in at least half of the seconds.
- **250,000/s exceeds the capacity of the hottest leaders on these VMs**, and the current version refuses no fewer transactions than the release.
  Three or four of its 100 subscribers were still behind 5 s after the load, against none in the release.

## Headline

[`arcade.toml`](../../workloads/arcade.toml) at 100,000 transactions/s on 60,000 databases, with 27 nodes in 9 regions, an 8 ms disk and 1% loss
each way. Each run measured 8 s, without link-time optimization. They had 36, 2 and 15 s of steal, and the release's alternating runs 1, 2 and 8 s.
Latencies are in ms, **minus the RTT**.

| Measure | Target | Current | Met | Release |
|---|---|---|---|---|
| Commit p50 | 15 | 25.9†, 20.5, 23.5† | **No** | 21.6, 22.6, 24.1 |
| Commit p99 | 30 | 46.3†, 34.6, 44.6† | **No** | 42.4, 40.3, 49.6 |
| Commit p99.9 | 60 | 57.0†, 43.6, 61.2† | In 2 of 3 | 57.5, 51.9, 65.2 |
| Strong read p99 | 20 | 29.9†, 22.3, 32.0† | **No** | 27.0, 27.1, 30.7 |
| Server CPU per transaction, µs | | 177†, 168, 183† | | 222, 212, 210 |
| Elections without a fault | 0 | 0, 0, 0 | Yes | 0, 0, 0 |

The next four sections were measured with fixed windows in place of ticks.

## The other series

| Column | Commit | Host |
|---|---|---|
| Current | `41aa056` | **Contended:** it withheld 138 to 207 vCPU-seconds in each run of the first six rows |
| Baseline | The tag `baseline`, alternating with Current; only some scenarios | The same VM; 85 to 348 vCPU-seconds |
| Earlier | `22cc11f` on 9 regions, `dc9bc21` on one; before the gateway's request windows and the bounds on read memory | Another VM; 36, 1 and 1 vCPU-seconds |

**The only series with every scenario ran on a contended host, and missed most targets.** Read its rows as a starved machine's. "Met" judges only the current runs. "Timeout" means that the percentile's
request had no outcome.

## Remote commits

![Latency by percentile, on the contended host](latency.png)

The load and the network are the headline's. Latencies are in ms, **minus the RTT**. The plot shows Current and Baseline.

| Measure | Target | Current | Met | Baseline | Earlier |
|---|---|---|---|---|---|
| Commit p50 | 15 | 86†, 66†, 70† | **No** | 1,264†, 173†, 113† | 22.5†, 17.6, 17.7 |
| Commit p99 | 30 | 283†, 319†, 252† | **No** | Timeout†, 832†, 656† | 998†, 26.4, 26.6 |
| Commit p99.9 | 60 | 560†, 795†, 387† | **No** | Timeout†, 1,400†, 908† | 1,286†, 32, 34 |
| Commit p99 of the worst tenant class | 30 | 322†, 684†, 274† | **No** | Timeout†, 982†, 734† | 1,142†, 26.6, 27.1 |
| Strong read p99 | 20 | 254†, 235†, 243† | **No** | Timeout†, 863†, 591† | 80†, 12.4, 12.7 |
| Elections without a fault | 0 | 0†, 0†, 0† | Yes | 28†, 0†, 0† | 13†, 0, 0 |
| Commit p99, no loss | 25 | 164†, 182†, 54† | **No** | | 25.1, 26.5, 27.3 |
| Commit p99, 3% loss | 45 | 1,869†, 175†, 165† | **No** | | 26.5, 27.6, 27.3 |
| Commit p99, loss in bursts of 20 ms | 60 | 173†, 276†, 127† | **No** | | 40, 40, 40 |
| Commit p99, 64 KiB values at 300/s | 60 | 26.7, 27.8, 29.2 | Yes | | 22.1, 21.1, 20.8 |

- **The roofline is 8 ms**, one fsync. The fastest commit is 1.5 to 2.5 ms above it. With only 300 commits/s of 64 KiB, the median is 13.5 to 14.0 ms.
- **The bottleneck is CPU queueing**, since 27 nodes and the load share 32 vCPUs, of which the servers need 17 to 19. The load
  generator itself sent 109 to 126 ms late at p99, which counts as latency, against 4 ms in the undisturbed earlier runs.
  Their median was 9.7 ms above the roofline ([breakdown](../decisions/event-coalescing.md#where-the-median-goes)).
- **Loss appeared only beyond p99.9** in those runs: about 2 commits in 10,000 took over 150 ms.
- **The earlier run with 13 elections** probably had a stall of the disk that all nodes shared. Such a stall was
  [reproduced](../decisions/elections.md#a-stall-of-all-disks), and [causes no election now](../../docs/internals/replication.md#saturated-nodes).

## Leader failure

The leader of the hottest database fails under the same load. Times are in ms.

| Measure | Target | Current | Met | Earlier |
|---|---|---|---|---|
| Time without a commit, killed | 150 | **191†**, 130†, 117† | In 2 of 3 | 52, 70, 56 |
| Time without a commit, paused for 2 s | 500 | 366†, 374†, 492† | Yes | 365†, 357, 364 |
| Slowest remote commit minus RTT, killed | RTT + 500 | 583†, 506†, 460† | In 2 of 3; the first is not established | 463, 451, 458 |
| Slowest remote commit minus RTT, paused | RTT + 500 | 745†, 762†, 770† | Not established | 666†, 663, 664 |

A figure above 559 ms meets its target only if the slowest commits came from distant regions. The RTTs to that leader are 59 to 338 ms,
and the report does not give the maximum by region. Each fault caused exactly one election.

## Slow nodes

`scripts/measure-faults.py PROGRAM --warmup-s 15 --fault-s 5 --recovery-s 9` ran at `28c460f8`, with 18 one-core nodes and 22,500/s on a 32-core AMD EPYC VM.
The figures are the per-second p99 of a hot database's remote commits above the RTT, in ms, which is 25 without a fault. Each lists up to three runs, and † had
61 s of steal time. [The journal](slow-nodes.md) has all rows.

| Fault | First second | Second second | Worst after 3 s | Slowest local commit |
|---|---|---|---|---|
| An ingress runs in alternate 100 ms | 119 | 29 | 25 | 30 |
| A gateway does | 98, 106, 113† | 26, 24, 26† | 27, 25, 24† | 24, 25, 32† |
| The leader does | 125, 122, 142† | 78, 25, 34† | 24, 88, 29† | 125, 120, 132† |
| The leader sends 60 ms late | 328, 285, 330† | 24, 24, 27† | 27, 27, 43† | 203, 204, 208† |
| The leader is paused | 197, 122, 179† | 31, 26, 41† | 27, 25, 61† | 186, 193, 212† |
| The leader is killed | 162, 44, 170† | 36, 32, 40† | 33, 24, 74† | 88, 63, 77† |
| Two regions are cut; the detour adds 150 | 852 | 177 | 176 | 25 |

## Throughput

| Measure | Target | Current | Met | Baseline | Earlier |
|---|---|---|---|---|---|
| `arcade.toml`, 250,000/s offered: thousands completed per s | 250 | 169†, 212†, 208† | **No** | 135†, 148†, 151† | |
| Its server CPU per transaction, µs | 100 | 94†, 81†, 83† | At that lower rate | 156†, 144†, 139† | 72†, 83, 83 |
| Its commit p99 minus RTT, ms | | Timeout in all | | Timeout in all | 2,623†, 82, 119 |
| `hot-counter.toml`, 500,000/s offered, 8 ms disk: thousands completed per s | 500 | 445†, 498†, 458† | **No** | 22†, 5†, 24† | 499†, 500, 500 |
| Its p99, ms | 40 | Timeout†, 145†, timeout† | **No** | Timeout in all | 86†, 24.9, 25.9 |
| Its server CPU per add, µs | | 14.2†, 15.1†, 14.3† | | 221†, 923†, 184† | 11.6†, 14.3, 14.5 |

- **The baseline collapses under these loads**, so its rates are not its capacity. On a quiet host it completed up to 141,000
  purchases/s and 217,000 adds/s.
- **The mix** saturates the machine at that rate. At 100,000/s batches are smaller, and a transaction costs 167 to 187 µs.
  The estimated roofline is about 35 µs, plus 17 µs per WAN crossing and 6 to 12 µs per Raft entry.
- **The hot counter's** capacity was not searched. Its roofline is about 1 µs of serial work per add, or 1,000,000/s.

### Against other databases

These are passes of [`compare-peers.sh`](peer-comparison.md), with no added disk delay. A ratio is Kuroshio's rate over that row's,
within one pass. The peers are saturated, so their latency is mostly queueing. **Three passes of Current, all †:**

| Workload | System | Thousands of commits/s | p99, ms | CPU per commit, µs | Ratio |
|---|---|---|---|---|---|
| Purchase | **Kuroshio**, 200,000/s offered | 197, 154, 132 | 3,525; 3,168; 6,345 | 34, 39, 43 | |
| | Valkey 9.1.0, pipelined (weaker) | 59, 48, 55 | 62, 60, 63 | 32, 35, 32 | 3.4, 3.2, 2.4 |
| Hot counter | **Kuroshio**, 500,000/s offered | 438, 408, 472 | Timeout, timeout, 499 | 16, 17, 16 | |
| | Valkey, pipelined (weaker) | 217, 210, 187 | 19, 15, 18 | 8, 8, 9 | 2.0, 1.9, 2.5 |

Kuroshio was overloaded in all of them. **One pass of `ebad76c`, on a quiet host:**

| Workload | System | Commits/s | p99, ms | CPU per commit, µs | Ratio |
|---|---|---|---|---|---|
| Purchase | **Kuroshio**, 200,000/s offered | 199,700 | 41 | 32 | |
| | Valkey, pipelined (weaker) | 76,700 | 41 | 25 | 2.6 |
| | etcd 3.4.16, version as counter (weaker) | 10,900 | 407 | 791 | 18 |
| | PostgreSQL 18.6 | 9,200 | 349 | 698 | 22 |
| | etcd 3.4.16, compare-and-swap | 2,400 | 513 | 3,663 | 82 |
| Hot counter | **Kuroshio**, 500,000/s offered | 499,900 | 22 | 16 | |
| | Valkey, pipelined (weaker) | 249,700 | 13 | 7 | 2.0 |
| | etcd, version as counter (weaker) | 22,400 | 111 | 379 | 22 |
| | PostgreSQL, one session | 982 | 1.4 | 891 | 509 |
| | etcd, compare-and-swap, one session | 773 | 2.4 | 2,932 | 647 |

**Valkey uses less CPU per commit** in both workloads. The ratios overstate the advantage over a current etcd by an estimated factor
of 2 to 4. [Remote commits against etcd](peers.md#remote-commits-against-etcd) were measured on separate VMs.

## Purchases on one database

Three nodes shared 12 vCPUs of a 32-core AMD EPYC VM, and the load had the others. The target of 400,000/s at a p99 of 40 ms is **not met**.
The limit is [the leader's one thread](hot-database.md), at 2.6 µs per purchase.

| Run | Thousands completed per s | Server CPU, µs | p50, p99, ms | Unanswered |
|---|---|---|---|---|
| 320,000/s for 5 minutes, once, with link-time optimization | 319.8† | 27 | 18, **202** | 0.09%, with 3 elections |
| 400,000/s for 7 s, without it | 283†, 358, 358 | 31, 28, 28 | | The excess |

```sh
scripts/measure-performance.sh target/release/kuroshio sustained-purchase -- --rate 320000
```

## One overloaded database

Three nodes with two cores and one event loop each ran on 8-vCPU AMD EPYC VMs, without link-time optimization.
`scripts/measure-overload.py PROGRAM scans=55000 cold-reads=40000` offers 3 or more times the capacity. Its commit workload was offered at
300,000/s, twice the capacity, with `--max-in-flight-mib 60` because the generator had only two cores. Times are in ms, and omit the first 2 s
of the overload.

| Measure | Target | Commits | Scans | Cold reads |
|---|---|---|---|---|
| Other databases' p99, alone | | 21, 18, 19 | 18, 20, 17 | 25, 18, 16 |
| Its increase, % | 25 | **88, 89, 77** | **42**, 14, 16 | **31**, 12, 8 |
| Their refused requests | 0 | 0 | 0 | 0 |
| p99 of the overloaded database's answers | 100 | Not measurable | **212, 233, 135** | **103**, 80, 93 |
| Its slowest refusal | 1,000 | Not measurable | **1,158**, 955, 913 | 729, 710, 725 |
| Steal time, s | | 1, 1, 1 | 4, 6, 0 | 28, 1, 0 |

Nodes of four cores isolate less well. Beside 900,000 commits/s on a 32-core VM, the others' p99 rose from 13 to **44 and 61** ms, and from 23 to 127 ms
in a run with 126 s of steal time. [The journal](../decisions/shared-path.md) shows where they wait.

In `scripts/measure-mass-expiry.py`, 1,000,000 queue entries expire together under 20 pops/s. Another database of the shard had a p99 of
12, 13 and 14 ms, and the slowest pop took 591, 497 and 571 ms. There was no election, and memory peaked at 450 of 512 MiB.

## Beside large values

[`documents.toml`](../../workloads/documents.toml) has purchases, and documents of 2 to 64 KiB in other databases, with 1% loss and an 8 ms fsync.
`scripts/measure-large-values.py PROGRAM --regions 3 --rate 4333` ran nine nodes and the load on an 8-vCPU VM whose one disk was capped at 250 MiB/s.
The runs alternated, without link-time optimization. Steal was at most 0.3 cores, and 0.8 in the previous release's runs without documents.

| Measure | Target | Current | Previous release | Met |
|---|---|---|---|---|
| p99 of remote purchases minus the RTT, alone, ms | | 20.5, 20.0, 21.2 | 25.3, 23.4, 21.1 | |
| The same beside documents | +25% | 21.4, 21.1, 19.7 | 164, 147, 141 | Yes |
| Written to the disk, MiB/s | Half of its bandwidth | 142, 143, 143 | 128, 133, 131 | |

With 27 nodes at 13,000/s on a 32-core AMD EPYC VM, whose uncapped disk wrote about 500 MiB/s, the p99 was 22.7, 22.8 and 22.8 ms alone, and 23.0, 22.8 and 24.0
beside documents. The previous release had 24.7, 25.6 and 25.1, and 32.2, 30.0 and 36.0. Those runs alternated, and lasted 8 and 20 s. Steal was at most 0.2 cores, and 0.7 for that release.

On the nine nodes, a replica writes 4.1 bytes per document byte in the first minute, and 4.4 over four minutes with trimming and garbage collection.
The target is **not met** on a narrow path between regions: in single runs, the p99 was 46 ms with 40 Mbit/s from each node to each region, and at 16 Mbit/s,
which the documents saturate, some purchases were refused too.

## Cold reads

`scripts/measure-cold-reads.py PROGRAM 10000 25000 40000 --duration-s 10` runs purchases, with two cache misses each, on rows of 40 times the
cache. Three nodes and the load shared an 8-vCPU AMD EPYC VM and its disk, without link-time optimization and with at most 0.03 cores of steal.
The runs used two such VMs, and all but the last alternated. They precede the history segments, write pacing and the current read limit, and are too short for compaction to matter.

| Measure | Target | Current | Previous release | Met |
|---|---|---|---|---|
| CPU µs per miss at 10,000/s | 60 | 82, 82, 109 | 120, 127, 108 | **No** |
| The same at 25,000/s | 60 | 42, 40, 61 | 57, 58, 52 | In two of three |
| p99 at 25,000/s, ms | | 23, 29, 91 | 245, 183, 160 | |
| Thousands completed per s of 40,000/s | 70, with a p99 of 40 ms, on 12 cores | 37, 39, 33 | 36, 33, 34 | **No** |
| Mean sync time at that rate, ms | That of cached keys, about 0.5 | 1.4, 1.6, 1.7 | 2.4, 2.3, 3.6 | **No** |

**The sustained rate is lower.** Three 4-vCPU VMs and a separate client were offered 70,000 purchases/s for 2 minutes, in one run with up to 0.3 cores of steal
per node. Network tunnels took about 0.3 cores of each. The rate comes from the nodes' fetched keys; the answers were not verified, and the previous release has no such run.

| Measure | Target | Result | Met |
|---|---|---|---|
| Purchases/s | 70,000, p99 40 ms | About 21,000, saturated | **No** |
| CPU µs per miss at 10,000/s | 60 | About 95, reading 6.4 KB | **No** |
| Mean sync time at saturation, ms | 0.35, as with cached keys | 0.65; the increase is waiting for a CPU | **No** |

With a disk as the bottleneck, [one node](../decisions/cold-reads.md#round-4-disk-or-cpu) gives up throughput to keep its syncs short:

| Disk | Sync ms, cached keys | Saturated | Previous release | Purchases/s | Previous release |
|---|---|---|---|---|---|
| A loop device, which serves one request at a time | 0.5 to 0.9 | 2.2, 3.4, 2.6 | 26 | 4,600, 3,200, 4,300 | 6,800 |
| Capped at 6,000 operations/s | 0.3 to 0.4 | 0.8 | 2.0 | 3,900 | 4,600 |

`scripts/measure-overload.py PROGRAM cold-reads=36000` offers one database 3 to 4 times its capacity on the 8-vCPU VM. The other databases' p99 rose by
**57**, 14 and 16%, against a target of 25%, and none was refused. The overloaded database's answers had a p99 of 83, 84 and 95 ms.

## Three retention periods

`scripts/measure-history.py PROGRAM workloads/arcade.toml --cores-per-node 4` offers 80,000/s on 6,666 databases for 9 minutes, with a retention
of 180 s. Three nodes had 12 vCPUs of an otherwise idle AMD EPYC VM and shared its disk, and the load had the other 20. There was no link-time
optimization or added disk delay. "Median p99" is the median of the commit p99 of each second and tenant. Bytes and CPU are per offered
transaction; bytes and sizes are the first node's. This is **one run**, with 4.6 s of steal.

| Measure | Target | Result | Met |
|---|---|---|---|
| Median p99 by minute, ms | 20 in the last | 24, 36, 17, 37, 82, 120, 58, 81, **102** | **No** |
| The last minute's over the first's | 1.25 | **4.2** | **No** |
| Transactions that ended as `overloaded` | 0 | **765,284, or 1.8%** | **No** |
| Refusals by the nodes | 0 | None before trimming began, then **451,423** | **No** |
| Bytes written per transaction and replica | 700 | 675; **723** in the last period | Only as the run's mean |
| History segments over their live size, while trimming | 1.2 | 1.19 to **1.26**; with the history's table, **1.24 to 1.36** | **No** |
| Server CPU per transaction, µs | | 117 | |

The p99 of all answered commits was 143 ms. The verification found no violation, but was **incomplete for 171 databases**.

With `--retention-s 18`, runs of 54 s alternated with the previous release. Each had at most 0.3 s of steal, no unknown outcome and a complete verification.

| Measure | Current | Previous release |
|---|---|---|
| Commit p50 of the run, ms | 5.0, 5.6, 5.2 | 15.0, 19.2, 20.4 |
| Commit p99 of the run, ms | 57, 67, 61 | 108, 726, 638 |
| Median p99 in the first 6 s, ms | 17, 15, 16 | 36, 70, 39 |
| Median p99 in the last 6 s, ms | 61, 64, 58 | 72, 234, 74 |
| Refusals by the nodes | 0, 0, 0 | 0; 111,839; 86,805 |
| Bytes written per transaction and replica | 567, 566, 566 | 951, 948, 945 |
| Server CPU per transaction, µs | 117, 116, 117 | 134, 129, 133 |

## Queues and trimming

Three nodes on 6 vCPUs of an AMD EPYC VM, without LTO or added disk delay. [The journal](../decisions/compaction.md) has every run.

| Measure | Baseline | Now |
|---|---|---|
| `queues.toml`, 20,000/s for 120 s: commit p99, ms | 105, 88†, 97 | 63†, 18, 31† |
| First pop after a failover, behind 3 million removed entries, ms | 15 | **324** |
| `churn.toml`, 20,000/s for 16 s: the busy tenant's commit p99, ms | 223 | 38, 52 |

Those `churn.toml` runs refused nothing, but are too short for compaction. A run of 90 s, before expensive scans left the event loop, had a
p99 of **377 ms and refused 0.7%**, against the baseline's 116 ms and none. It has not been repeated.

```sh
scripts/measure-queue-failover.py target/release/kuroshio
```

## Sustained load, overload and isolation

These are from **busy machines, without the baseline**. The rows that name commit `761b63b` list every run; the others are one or two
runs at earlier commits. The links give each method.

| Measure | Target | Result | Met |
|---|---|---|---|
| [Over twice the capacity](../decisions/throughput-overload.md#result), hot counter, the same VMs | Goodput 80%; normal within 5 s | 328,000 to 465,000/s, against 351,000 to 415,000/s saturated; normal after 4 s; 830 MiB | Yes |
| [400,000/s of `uniform.toml`](../decisions/overload-control.md#result) on 27 nodes that share 9 cores, 2 s client timeout, `761b63b` | The same | 175,000, 228,000 and 193,000/s, which is 85, 89 and 85% of the run's best second; normal after 3, 2 and 4 s | Yes |
| [Twice a capped link's capacity](../decisions/overload-control.md#a-capped-link), first 10 s, 2 s client timeout, `761b63b` | Goodput 80% | 10 Mbit/s: 73, 82, 83, 85, 85, 86, 86%. 40 Mbit/s: 75, 78, 78, 78, 81, 82, 83% | In 9 of 14 |
| [State of 9 times `memory_mib`](../decisions/throughput-leader-loop.md#state-larger-than-memory), one 4-vCPU node | Parallel evaluation 4 times serial | 12,500 purchases/s, 3.9 times; the node exceeded its budget of 128 MiB | **No** |

## Method

```sh
scripts/measure-performance.sh target/release/kuroshio headline mix no-loss high-loss bursts kill pause large-values >> current.txt
scripts/measure-performance.sh target/release/kuroshio purchase hot-counter -- --duration-s 6 --request-timeout-s 4
scripts/compare-peers.sh --duration-s 4 --purchase-rates 200000
scripts/plot-latency.py current.txt baseline.txt latency.png
```

- **Hardware:** an otherwise idle AMD EPYC VM with 32 vCPUs, 125 GiB of memory and one virtual disk, on a shared host. All nodes
  and the load run on it. The nodes emulate the delay, the loss and the added 8 ms per fsync.
- **Builds:** `cargo build --release`, linked to conda-forge's RocksDB 11.8.1 instead of the bundled source. The gateway's checks of a
  database's revision on reads and of a new token are newer than `41aa056`. Each version ran its own SDK and [benchmark](../../docs/reference/bench.md), with default settings and seeds.
- **Durations:** the first six rows and the plot have 60,000 databases, 5 s of warm-up and 20 s of measurement. The other
  `arcade.toml` runs have 6,000 databases, 3 s and 6 s. Runs this short include little or no compaction.
- **64 KiB values** are [`large-values.toml`](../../workloads/large-values.toml) alone: 20 MB/s, of which the one disk stores three copies.
- **One database:** three nodes on 12 vCPUs and the load on the other 20, for 6 s (4 s against the peers), so these are not
  sustained rates. A transaction without an outcome is cancelled after the run, and then verified.
- **Failures:** the hottest database has only local clients in these runs, so that replies in flight cannot hide its gap.
