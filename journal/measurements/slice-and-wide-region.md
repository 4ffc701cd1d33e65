# The Slice and the Wide region: `a86b05b0` and `6e3204f9`

These model-run tests are the first tables of `scripts/measure-main-job.py`, with its defaults. Later gains are measured against them. **Each is one run, on a shared machine,** so they show which failures
occur, and no small difference. The machine is a VM with 32 Intel Xeon cores and one disk, on which other builds and tests kept the load average between 60 and 230. The nodes had 4 or 8 cores that
others mostly left alone, and the generators shared theirs. The builds have no LTO. No run had a violation.

```sh
scripts/measure-main-job.py slice PROGRAM         # 808 s on a86b05b0, 519 s on 6e3204f9; up to 19 GB of disk
scripts/measure-main-job.py wide-region PROGRAM   # 180 s, here with the data on tmpfs
```

The load of `a86b05b0` came from a development build of the new benchmark, from before the SDK's backlog and the traces. So each column has the SDK of its nodes. To repeat that, build the benchmark of `7ddc41c7`, pass it as
`--bench-program`, and remove `--trace-percent` from `scripts/main_job/one_host.py`. Today's benchmark also runs against those nodes.

## Summary

Latencies are in ms above the RTT.

| Set-up | Measure | Limit | `a86b05b0` | `6e3204f9` |
|---|---|---|---|---|
| Slice | Preload of 4.1 GB, s | 15, by estimate | 417 | 150 |
| | Unanswered | 0 | **602,242**, almost all `disk_full` with the fullest disk at 55 to 57% | 0 |
| | Commit p99 at 1,600/s after the preload; at 4,800/s; at 9,600/s | The floor: 17 to 27 | Unanswered | **1,991**; 46; 130 |
| | Three replicas after a lost node, s | 30 until the repair begins | **Not within 160** | 110, with a p99 of 31 |
| Wide region | The hot database completes, of 6,000/s | | **70** | 3,468 |
| | The others meanwhile: commit p99; unanswered | The floor: 46 and 72; 0 | 565 to 8,716; 392 | 297 to 553; 0 |
| | The hot database's commit p99 at 1,500/s | The floor: 26 and 16 | 1,499 | **2,343** |

## Why the slowest were slow, on `6e3204f9`

1. **The preload leaves compactions that stall the first minute.** Writes waited for compaction for 52% of the preload and 38% of that minute, which had 12 leader changes. The slowest commits then waited 1.4 s for their
   quorum and 1.2 s at a gateway. The fullest disk reached 70% before compaction and trimming brought it to 43%. Compaction still took a fifth to a third of the cores 5 minutes later. A bulk path avoids that debt.
2. At 9,600/s the Slice's cores are 91% busy, and its busiest loop waits for its core for 56% of the time.
3. **The Wide region's hot shard no longer collapses,** and its leader stayed on its tenth of a core. The excess waits in the SDK, which the traces show as `client`.
   But that shard had a p99 of 2.3 s at 1,500/s, below half of what it completed under overload, mostly in the routers' queues. The cause is not known. The overload still had 31 leader changes.
4. In the last two phases of that run, other processes took 30 to 48% of the nodes' cores, so the neighbors' p99 under overload is an upper bound.

On `a86b05b0`, the generator's send delay under overload had a p99 of 280 ms. A first run with one generator thread had 1,908 ms, and the hot database completed 15%. The script now gives the generator all its cores.
The Slice's verification on `a86b05b0` was incomplete for all databases, so its result covers only the answers up to each one's first unresolved bundle.

## The Slice on `a86b05b0`

The Slice: each node has one core, 655 MiB with `memory_mib = 512`, a disk of 8.2 GB, and up to 4.1 GB of rows. us-east-4 is lost for good at 170 s.
Workload `slice` on 4 nodes. Latencies are in ms above the RTT.

|  | Create | Preload | From 0 s | From 60 s | From 100 s | From 140 s | From 170 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Result** |  |  |  |  |  |  |  |
| Duration, s | 0.06 | 417 (limit 15) | 60 | 40 | 40 | 30 | 160 |
| Completed per s, of offered |  | 10 MB | 1,235 of 1,600 | 1,713 of 4,799 | 2,045 of 9,574 | 960 of 1,599 | 697 of 1,599 |
| Unanswered |  |  | 18,247 `disk_full` | 125,872 `disk_full` | 282,101 `disk_full`, 5,787 `shed` | 29,925 `disk_full` | 140,310 `disk_full` |
| Commit: median; p99 |  |  | 5,276; unanswered | unanswered; unanswered | unanswered; unanswered | unanswered; unanswered | unanswered; unanswered |
| The floor: median; p99 |  |  | 11; 23 (1,202 of 1,202 probes) | 10; 22 (766 of 766 probes) | 10; 17 (779 of 779 probes) | 11; 16 (636 of 636 probes) | 11; 32 (1,834 of 3,224 probes) |
| Read: median; p99 |  |  | 4.2; 92 | 4.3; 50 | 5.8; unanswered | 4.8; 22 | 5.5; 23 |
| The slowest tenant and home, and its commit p99 |  |  | inventory, us-east: unanswered | inventory, us-east: unanswered | inventory, us-east: unanswered | inventory, us-east: unanswered | inventory, us-east: unanswered |
| The busiest event loop |  |  | us-east-2: 1.5 times the median's work, 0.51 cores, 9% waiting for one | us-east-4: 1.4 times the median's work, 0.68 cores, 18% waiting for one | us-east-4: 1.2 times the median's work, 0.76 cores, 21% waiting for one | us-east-4: 1.2 times the median's work, 0.59 cores, 13% waiting for one | us-east-3: 1 times the median's work, 0.55 cores, 9% waiting for one |
| Half, 90% and all of the nodes finished after, s | 0, 0, 0 | 378, 411, 411 |  |  |  |  |  |
| The last node | us-east-1: 0.93 times the median's work, 0.64 cores, 33% waiting for one | us-east-4: 0.35 times the median's work, 0.13 cores, 4% waiting for one |  |  |  |  |  |
| **The nodes' cores, % (a stage: up to its 90%)** |  |  |  |  |  |  |  |
| The nodes, computing | 30 | 14 | 25 | 37 | 45 | 39 | 44 |
| Their event loops in the kernel: sending and wake-ups | 9 | 2 | 8 | 9 | 12 | 10 | 9 |
| Their other threads in the kernel: files | 19 | 4 | 2 | 5 | 5 | 4 | 3 |
| Interrupts and other processes | 3 | 10 | 14 | 3 | 3 | 3 | 0 |
| Withheld by the host | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Idle with disk I/O; otherwise | 2; 36 | 13; 57 | 5; 46 | 5; 42 | 3; 31 | 4; 40 | 4; 40 |
| Of the nodes: event loops; jobs; log; compaction and history | 25; 30; 2; 3 | 7; 4; 1; 8 | 29; 4; 1; 1 | 39; 9; 1; 2 | 49; 11; 2; 1 | 43; 7; 2; 2 | 45; 8; 1; 2 |
| **Waits** |  |  |  |  |  |  |  |
| A loop is runnable without a core, % of the time: median; worst node | 38; 43 | 5; 7 | 6; 38 | 9; 18 | 12; 21 | 9; 13 | 9; 10 |
| The busiest disk has a request, % of the time | 20 | 26 | 15 | 16 | 17 | 15 | 13 |
| One log sync, ms | 13 | 12 | 9.1 | 9 | 8.9 | 9 | 9.2 |
| From an entry to its quorum, ms | 90 | 133 | 12 | 13 | 13 | 13 | 14 |
| Writes wait for compaction, % of the time |  | 9.6 | 0 | 0 | 0 | 0 | 0 |
| Leader changes | 0 | 8 | 4 | 2 | 1 | 1 | 1 |
| **Per transaction, or per kB of a stage** |  |  |  |  |  |  |  |
| CPU of the nodes, µs |  | 79 | 1,100 | 1,144 | 1,188 | 2,124 | 2,342 |
| kB read from disk; written |  | 9.4; 18 | 10; 16 | 16; 18 | 11; 8.7 | 14; 19 | 16; 18 |
| Packets |  | 0.83 | 29 | 26 | 26 | 38 | 45 |
| Keys fetched from the store |  |  | 0.67 | 0.44 | 0.2 | 0.44 | 0.45 |
| **At the end** |  |  |  |  |  |  |  |
| GB of tables per node; % of the mean disk; of the fullest | 0.0; 0; 0 | 3.3; 44; 55 | 3.3; 44; 55 | 3.3; 45; 57 | 3.3; 44; 55 | 3.3; 44; 56 | 3.8; 49; 56 |

| Commit p99 | From 0 s | From 60 s | From 100 s | From 140 s | From 170 s |
| --- | --- | --- | --- | --- | --- |
| inventory | unanswered (81% completed) | unanswered (45% completed) | unanswered (31% completed) | unanswered (64% completed) | unanswered (51% completed) |
| leaderboard | unanswered (80% completed) | unanswered (42% completed) | unanswered (31% completed) | unanswered (67% completed) | unanswered (51% completed) |
| matchmaking | unanswered (73% completed) | unanswered (24% completed) | unanswered (8% completed) | unanswered (56% completed) | unanswered (35% completed) |
| rate_limiter | unanswered (71% completed) | unanswered (21% completed) | unanswered (7% completed) | unanswered (50% completed) | unanswered (31% completed) |
| season_counter | unanswered (72% completed) | unanswered (25% completed) | unanswered (8% completed) | unanswered (58% completed) | unanswered (35% completed) |

| Fewer than three healthy replicas from second | Seconds | Shards | MB of snapshots |
| --- | --- | --- | --- |
| 171 | 159, and not repaired | 3 | 0 |

| Node, per s | Cores in user space | In the kernel | Withheld | Requests as a gateway | As an ingress | Bundles as a leader |
| --- | --- | --- | --- | --- | --- | --- |
| us-east-2 | 0.41 | 0.13 | 0 | 4,079 | 0 | 241 |
| us-east-1 | 0.39 | 0.11 | 0 | 4,311 | 0 | 237 |
| us-east-3 | 0.33 | 0.11 | 0 | 3,575 | 0 | 104 |
| us-east-4 | 0.18 | 0.09 | 0 | 1,864 | 0 | 113 |
| The median | 0.36 | 0.11 | 0 | 3,827 | 0 | 175 |

The limit of a commit is the floor, and that of a read is 0. The limit of a stage is an estimate: 5 core-seconds per GB and replica. The generator's send delay had a p99 of 7.3 ms.
Verified 333,811 answers, with 0 violations. The final scan of 330 databases was a sample, and 431 were not verified to the end.

## The Slice on `6e3204f9`

The Slice: each node has one core, 655 MiB with `memory_mib = 512`, a disk of 8.2 GB, and up to 4.1 GB of rows. us-east-4 is lost for good at 170 s.
Workload `slice` on 4 nodes. Latencies are in ms above the RTT.

|  | Create | Preload | From 0 s | From 60 s | From 100 s | From 140 s | From 170 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Result** |  |  |  |  |  |  |  |
| Duration, s | 0.06 | 150 (limit 16) | 60 | 40 | 40 | 30 | 160 |
| Completed per s, of offered |  | 28 MB | 1,603 of 1,603 | 4,802 of 4,803 | 9,575 of 9,586 | 1,620 of 1,603 | 1,601 of 1,601 |
| Unanswered |  |  | 0 | 0 | 0 | 0 | 0 |
| Commit: median; p99 |  |  | 17; 1,991 | 18; 46 | 23; 130 | 14; 80 | 15; 31 |
| The floor: median; p99 |  |  | 11; 27 (1,194 of 1,194 probes) | 11; 24 (800 of 800 probes) | 12; 22 (725 of 725 probes) | 11; 60 (581 of 581 probes) | 11; 23 (1,766 of 3,095 probes) |
| Read: median; p99 |  |  | 5.2; 295 | 6.6; 34 | 12; 104 | 2.5; 22 | 3.5; 15 |
| The slowest tenant and home, and its commit p99 |  |  | matchmaking, us-east: 2,556 | rate_limiter, us-east: 53 | rate_limiter, us-east: 153 | inventory, us-east: 82 | rate_limiter, us-east: 34 |
| The busiest event loop |  |  | us-east-2: 1.1 times the median's work, 0.84 cores, 24% waiting for one | us-east-4: 1.2 times the median's work, 0.86 cores, 48% waiting for one | us-east-4: 1.1 times the median's work, 0.90 cores, 56% waiting for one | us-east-4: 1.3 times the median's work, 0.71 cores, 27% waiting for one | us-east-2: 1.2 times the median's work, 0.80 cores, 21% waiting for one |
| The typical traced commit |  |  | 18: quorum 14, client 1.7, lan 0.97 | 18: quorum 14, client 2.2, lan 1, evaluation 0.92 | 23: quorum 17, client 3.7, evaluation 1.6 | 14: quorum 12, client 1.2 | 15: quorum 12, client 1.1 |
| The slowest 1% of them |  |  | 2,924: quorum 1,411, gateway-queue 1,235, leader-queue 214 (of 4,039) | 57: quorum 28, lan 14, client 7.9, evaluation 6.1 (of 8,214) | 160: quorum 63, client 44, evaluation 31, lan 20 (of 16,115) | 105: quorum 96 (of 2,056) | 58: quorum 45, evaluation 5.8, lan 3.6, client 3.1 (of 10,790) |
| Half, 90% and all of the nodes finished after, s | 0, 0, 0 | 150, 150, 150 |  |  |  |  |  |
| The last node | us-east-1: 0.98 times the median's work, 0.74 cores, 44% waiting for one | us-east-2: 1.2 times the median's work, 0.69 cores, 13% waiting for one |  |  |  |  |  |
| **The nodes' cores, % (a stage: up to its 90%)** |  |  |  |  |  |  |  |
| The nodes, computing | 43 | 48 | 54 | 57 | 68 | 53 | 53 |
| Their event loops in the kernel: sending and wake-ups | 12 | 3 | 8 | 9 | 10 | 8 | 8 |
| Their other threads in the kernel: files | 19 | 9 | 13 | 10 | 10 | 9 | 8 |
| Interrupts and other processes | 4 | 5 | 5 | 3 | 4 | 4 | 0 |
| Withheld by the host | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Idle with disk I/O; otherwise | 1; 21 | 22; 13 | 13; 7 | 11; 9 | 7; 2 | 15; 11 | 11; 20 |
| Of the nodes: event loops; jobs; log; compaction and history | 33; 36; 2; 4 | 11; 11; 3; 35 | 26; 13; 6; 29 | 32; 12; 5; 26 | 38; 15; 5; 29 | 24; 6; 4; 35 | 28; 15; 5; 21 |
| **Waits** |  |  |  |  |  |  |  |
| A loop is runnable without a core, % of the time: median; worst node | 44; 49 | 13; 16 | 26; 29 | 16; 48 | 32; 56 | 12; 27 | 12; 21 |
| The busiest disk has a request, % of the time | 21 | 60 | 63 | 48 | 49 | 47 | 41 |
| One log sync, ms | 11 | 12 | 9.6 | 9.3 | 9.5 | 9.3 | 9.1 |
| From an entry to its quorum, ms | 80 | 161 | 42 | 14 | 17 | 15 | 13 |
| Writes wait for compaction, % of the time |  | 52 | 38 | 0 | 2.6 | 27 | 8.4 |
| Leader changes | 0 | 7 | 12 | 2 | 0 | 3 | 4 |
| **Per transaction, or per kB of a stage** |  |  |  |  |  |  |  |
| CPU of the nodes, µs |  | 87 | 1,858 | 628 | 364 | 1,696 | 1,281 |
| kB read from disk; written |  | 8.1; 15 | 140; 142 | 32; 26 | 11; 12 | 78; 60 | 52; 40 |
| Packets |  | 0.35 | 9.6 | 4.5 | 2.9 | 7.7 | 7.6 |
| Keys fetched from the store |  |  | 0.67 | 0.52 | 0.43 | 0.43 | 0.52 |
| **At the end** |  |  |  |  |  |  |  |
| GB of tables per node; % of the mean disk; of the fullest | 0.0; 0; 0 | 1.7; 51; 70 | 2.1; 52; 68 | 2.0; 34; 43 | 1.7; 32; 42 | 1.6; 30; 40 | 1.8; 29; 29 |

| Commit p99 | From 0 s | From 60 s | From 100 s | From 140 s | From 170 s |
| --- | --- | --- | --- | --- | --- |
| inventory | 2,179 | 46 | 130 | 82 | 31 |
| leaderboard | 2,081 | 44 | 117 | 79 | 29 |
| matchmaking | 2,556 | 42 | 109 | 77 | 29 |
| rate_limiter | 2,015 | 53 | 153 | 82 | 34 |
| season_counter | 49 | 26 | 29 | 76 | 27 |

| Fewer than three healthy replicas from second | Seconds | Shards | MB of snapshots |
| --- | --- | --- | --- |
| 0 | 78 | 5 | 807 |
| 171 | 110 | 6 | 3,245 |

| Node, per s | Cores in user space | In the kernel | Withheld | Requests as a gateway | As an ingress | Bundles as a leader |
| --- | --- | --- | --- | --- | --- | --- |
| us-east-2 | 0.63 | 0.18 | 0 | 917 | 0.01 | 780 |
| us-east-3 | 0.59 | 0.18 | 0 | 963 | 0.01 | 697 |
| us-east-1 | 0.44 | 0.13 | 0 | 843 | 0 | 329 |
| us-east-4 | 0.28 | 0.14 | 0 | 523 | 0 | 724 |
| The median | 0.52 | 0.16 | 0 | 880 | 0 | 711 |

The limit of a commit is the floor, and that of a read is 0. The limit of a stage is an estimate: 5 core-seconds per GB and replica. The generator's send delay had a p99 of 4.5 ms.
Verified 1,326,298 answers, with 0 violations. The final scan of 330 databases was a sample, and 0 were not verified to the end.

## The Wide region on `a86b05b0`

The Wide region: the nodes share 8 cores. The hot database is on us-east-4, us-east-8, us-east-9, which have 10% of a core each, and pause for 2 s at 60 s.
Workload `wide-region` on 64 nodes. Latencies are in ms above the RTT.

|  | Create | Preload | From 0 s | From 30 s | From 60 s | From 110 s |
| --- | --- | --- | --- | --- | --- | --- |
| **Result** |  |  |  |  |  |  |
| Duration, s | 2 | 2.2 (limit 0.14) | 30 | 30 | 50 | 40 |
| Completed per s, of offered |  | 34 MB | 2,511 of 2,510 | 3,474 of 3,484 | 2,066 of 8,004 | 2,640 of 2,482 |
| Unanswered |  |  | 0 | 4 `overloaded`, 36 `timeout`, 30 `unavailable` | 172,338 `overloaded`, 29,633 `timeout`, 88,367 `unavailable` | 367 `overloaded`, 43 `unavailable` |
| Commit: median; p99 |  |  | 13; 59 | 20; 1,303 | unanswered; unanswered | 11; 2,023 |
| The floor: median; p99 |  |  | 10; 19 (597 of 597 probes) | 10; 26 (583 of 583 probes) | 12; 46 (962 of 962 probes) | 9.6; 16 (787 of 787 probes) |
| Read: median; p99 |  |  | 4.8; 50 | 25; 725 | unanswered; unanswered | 2.6; 2,900 |
| The slowest tenant and home, and its commit p99 |  |  | hot_inventory, us-east: 79 | hot_inventory, us-east: 1,499 | hot_inventory, us-east: unanswered | hot_inventory, us-east: unanswered |
| The busiest event loop |  |  | japan-1: 2.6 times the median's work, 0.16 cores, 15% waiting for one | japan-4: 2.7 times the median's work, 0.15 cores, 20% waiting for one | japan-4: 1.8 times the median's work, 0.15 cores, 32% waiting for one | japan-21: 2.6 times the median's work, 0.16 cores, 10% waiting for one |
| Half, 90% and all of the nodes finished after, s | 2, 2, 2 | 2, 2, 2 |  |  |  |  |
| The last node | japan-1: 0.52 times the median's work, 0.07 cores, 5% waiting for one | japan-1: 0.9 times the median's work, 0.10 cores, 23% waiting for one |  |  |  |  |
| **The nodes' cores, % (a stage: up to its 90%)** |  |  |  |  |  |  |
| The nodes, computing | 21 | 33 | 36 | 39 | 54 | 38 |
| Their event loops in the kernel: sending and wake-ups | 10 | 17 | 14 | 13 | 17 | 14 |
| Their other threads in the kernel: files | 5 | 15 | 4 | 4 | 3 | 4 |
| Interrupts and other processes | 6 | 2 | 7 | 10 | 4 | 2 |
| Withheld by the host | 0 | 0 | 0 | 0 | 0 | 0 |
| Idle with disk I/O; otherwise | 0; 57 | 0; 32 | 0; 39 | 0; 33 | 0; 22 | 0; 43 |
| Of the nodes: event loops; jobs; log; compaction and history | 29; 7; 0; 0 | 43; 21; 1; 0 | 45; 4; 5; 0 | 46; 5; 5; 1 | 66; 4; 4; 0 | 46; 4; 5; 0 |
| **Waits** |  |  |  |  |  |  |
| A loop is runnable without a core, % of the time: median; worst node | 6; 14 | 16; 45 | 7; 75 | 12; 60 | 27; 87 | 5; 60 |
| The busiest disk has a request, % of the time | 0 | 0 | 0 | 0 | 0 | 0 |
| One log sync, ms | 8.2 | 8.2 | 8.1 | 8.2 | 8.2 | 8.1 |
| From an entry to its quorum, ms | 13 | 14 | 9.8 | 10 | 15 | 9.8 |
| Writes wait for compaction, % of the time | 0 | 0 | 0 | 0 | 0 | 0 |
| Leader changes | 0 | 1 | 3 | 3 | 18 | 4 |
| **Per transaction, or per kB of a stage** |  |  |  |  |  |  |
| CPU of the nodes, µs |  | 155 | 1,713 | 1,294 | 2,865 | 1,669 |
| kB read from disk; written |  | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Packets |  | 1 | 18 | 15 | 42 | 18 |
| Keys fetched from the store |  |  | 0.21 | 0.28 | 0.78 | 0.25 |
| **At the end** |  |  |  |  |  |  |
| GB of tables per node; % of the mean disk; of the fullest | 0.0; 20; 20 | 0.0; 21; 21 | 0.0; 20; 20 | 0.0; 21; 21 | 0.0; 21; 21 | 0.0; 23; 23 |

| Commit p99 | From 0 s | From 30 s | From 60 s | From 110 s |
| --- | --- | --- | --- | --- |
| hot_inventory | 79 | 1,499 (70 unanswered, 99% completed) | unanswered (289,946 unanswered, 1% completed) | unanswered (409 unanswered, 131% completed) |
| inventory | 32 | 54 | 5,145 (161 unanswered, 99% completed) | 30 |
| leaderboard | 33 | 58 | 6,357 (59 unanswered, 99% completed) | 29 |
| matchmaking | 37 | 90 | 8,716 (82 unanswered, 99% completed) | 46 (1 unanswered, 100% completed) |
| rate_limiter | 31 | 62 | 6,128 (90 unanswered, 100% completed) | 46 |
| season_counter | 29 | 41 | 565 | 21 |

| Fewer than three healthy replicas from second | Seconds | Shards | MB of snapshots |
| --- | --- | --- | --- |
| 61 | 3 | 4 | 0 |
| 67 | 3 | 2 | 0 |
| 72 | 14 | 3 | 0 |

| Node, per s | Cores in user space | In the kernel | Withheld | Requests as a gateway | As an ingress | Bundles as a leader |
| --- | --- | --- | --- | --- | --- | --- |
| japan-21 | 0.11 | 0.04 | 0 | 184 | 154 | 309 |
| japan-1 | 0.1 | 0.05 | 0 | 122 | 55 | 155 |
| japan-4 | 0.1 | 0.04 | 0 | 979 | 0.23 | 18 |
| japan-22 | 0.08 | 0.04 | 0 | 88 | 61 | 74 |
| japan-5 | 0.08 | 0.04 | 0 | 603 | 12 | 17 |
| The median | 0.05 | 0.02 | 0 | 103 | 50 | 18 |

The limit of a commit is the floor, and that of a read is 0. The limit of a stage is an estimate: 5 core-seconds per GB and replica. The generator's send delay had a p99 of 279.8 ms.
Verified 951,041 answers, with 0 violations. The final scan of 0 databases was a sample, and 0 were not verified to the end.

## The Wide region on `6e3204f9`

The Wide region: the nodes share 8 cores. The hot database is on us-east-4, us-east-8, us-east-9, which have 10% of a core each, and pause for 2 s at 60 s.
Workload `wide-region` on 64 nodes. Latencies are in ms above the RTT.

|  | Create | Preload | From 0 s | From 30 s | From 60 s | From 110 s |
| --- | --- | --- | --- | --- | --- | --- |
| **Result** |  |  |  |  |  |  |
| Duration, s | 2 | 2.2 (limit 0.14) | 30 | 30 | 50 | 40 |
| Completed per s, of offered |  | 34 MB | 2,495 of 2,496 | 3,472 of 3,480 | 5,478 of 8,012 | 2,817 of 2,496 |
| Unanswered |  |  | 0 | 25 `overloaded` | 111,444 `overloaded`, 1,007 `timeout`, 1,569 `unavailable` | 80 `overloaded` |
| Commit: median; p99 |  |  | 11; 70 | 14; 2,056 | 5,308; unanswered | 11; 1,065 |
| The floor: median; p99 |  |  | 10; 17 (602 of 602 probes) | 10; 16 (562 of 562 probes) | 13; 72 (968 of 968 probes) | 10; 18 (741 of 741 probes) |
| Read: median; p99 |  |  | 3.3; 62 | 33; 383 | 159; 5,079 | 2.7; 142 |
| The slowest tenant and home, and its commit p99 |  |  | hot_inventory, us-east: 110 | hot_inventory, us-east: 2,343 | hot_inventory, us-east: unanswered | hot_inventory, us-east: 3,883 |
| The busiest event loop |  |  | japan-21: 2.5 times the median's work, 0.18 cores, 14% waiting for one | japan-4: 2.9 times the median's work, 0.18 cores, 14% waiting for one | japan-21: 1.6 times the median's work, 0.12 cores, 60% waiting for one | japan-21: 2.6 times the median's work, 0.14 cores, 30% waiting for one |
| The typical traced commit |  |  | 12: quorum 9.4, client 1.4 | 15: quorum 10, client 3.3 | 430: lan 89, quorum 88, client 74, leader-queue 69, gateway-queue 50, evaluation 47 | 11: quorum 9.6, client 0.98 |
| The slowest 1% of them |  |  | 99: lan 38, quorum 34, evaluation 9.8, leader-queue 7.6, wan 5.4 (of 3,168) | 1,964: ingress-queue 721, gateway-queue 405, quorum 304, wan 166, lan 152, evaluation 128 (of 4,502) | 9,524: client 8,296 (of 15,868) | 1,532: client 1,370 (of 4,203) |
| Half, 90% and all of the nodes finished after, s | 2, 2, 2 | 2, 2, 2 |  |  |  |  |
| The last node | japan-1: 0.77 times the median's work, 0.11 cores, 19% waiting for one | japan-1: 0.67 times the median's work, 0.16 cores, 43% waiting for one |  |  |  |  |
| **The nodes' cores, % (a stage: up to its 90%)** |  |  |  |  |  |  |
| The nodes, computing | 24 | 37 | 42 | 44 | 42 | 34 |
| Their event loops in the kernel: sending and wake-ups | 13 | 20 | 16 | 15 | 14 | 12 |
| Their other threads in the kernel: files | 4 | 16 | 4 | 4 | 3 | 4 |
| Interrupts and other processes | 14 | 1 | 4 | 5 | 30 | 48 |
| Withheld by the host | 0 | 0 | 0 | 0 | 0 | 0 |
| Idle with disk I/O; otherwise | 1; 45 | 0; 26 | 0; 33 | 0; 32 | 0; 11 | 0; 3 |
| Of the nodes: event loops; jobs; log; compaction and history | 34; 7; 0; 0 | 49; 22; 1; 0 | 53; 5; 5; 0 | 52; 5; 5; 2 | 51; 4; 4; 0 | 41; 4; 4; 0 |
| **Waits** |  |  |  |  |  |  |
| A loop is runnable without a core, % of the time: median; worst node | 10; 20 | 22; 44 | 7; 52 | 8; 69 | 43; 89 | 11; 72 |
| The busiest disk has a request, % of the time | 0 | 0 | 0 | 0 | 0 | 0 |
| One log sync, ms | 8.2 | 8.2 | 8.2 | 8.2 | 8.2 | 8.2 |
| From an entry to its quorum, ms | 20 | 23 | 10 | 10 | 15 | 10 |
| Writes wait for compaction, % of the time | 0 | 0 | 0 | 0 | 0 | 0 |
| Leader changes | 0 | 0 | 7 | 2 | 31 | 12 |
| **Per transaction, or per kB of a stage** |  |  |  |  |  |  |
| CPU of the nodes, µs |  | 170 | 2,005 | 1,460 | 858 | 1,392 |
| kB read from disk; written |  | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Packets |  | 1.1 | 19 | 15 | 13 | 16 |
| Keys fetched from the store |  |  | 0.3 | 0.27 | 0.17 | 0.23 |
| **At the end** |  |  |  |  |  |  |
| GB of tables per node; % of the mean disk; of the fullest | 0.0; 16; 16 | 0.0; 16; 16 | 0.0; 16; 16 | 0.0; 17; 17 | 0.0; 10; 10 | 0.0; 10; 10 |

| Commit p99 | From 0 s | From 30 s | From 60 s | From 110 s |
| --- | --- | --- | --- | --- |
| hot_inventory | 110 | 2,343 (25 unanswered, 99% completed) | unanswered (114,020 unanswered, 58% completed) | 3,883 (80 unanswered, 164% completed) |
| inventory | 36 | 60 | 377 | 27 |
| leaderboard | 34 | 51 | 352 | 27 |
| matchmaking | 41 | 92 | 373 | 32 |
| rate_limiter | 45 | 56 | 553 | 29 |
| season_counter | 20 | 23 | 297 | 23 |

| Fewer than three healthy replicas from second | Seconds | Shards | MB of snapshots |
| --- | --- | --- | --- |
| 62 | 2 | 3 | 0 |
| 80 | 2 | 1 | 0 |
| 101 | 3 | 1 | 0 |

| Node, per s | Cores in user space | In the kernel | Withheld | Requests as a gateway | As an ingress | Bundles as a leader |
| --- | --- | --- | --- | --- | --- | --- |
| japan-21 | 0.1 | 0.04 | 0 | 177 | 138 | 323 |
| japan-1 | 0.09 | 0.04 | 0 | 103 | 51 | 94 |
| japan-22 | 0.08 | 0.04 | 0 | 79 | 77 | 66 |
| japan-4 | 0.08 | 0.03 | 0 | 507 | 3.8 | 12 |
| us-east-1 | 0.08 | 0.03 | 0 | 135 | 37 | 69 |
| The median | 0.05 | 0.02 | 0 | 70 | 27 | 19 |

The limit of a commit is the floor, and that of a read is 0. The limit of a stage is an estimate: 5 core-seconds per GB and replica. The generator's send delay had a p99 of 16.4 ms.
Verified 1,240,490 answers, with 0 violations. The final scan of 0 databases was a sample, and 0 were not verified to the end.
