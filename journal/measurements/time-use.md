# Where the time goes

The main job is `arcade.toml`: 60,000 databases in 9 regions at 250,000 transactions/s. These model-run tests have its databases, regions and rate, **but not its machines or its 8 TB**.
No cluster of machines was available, so 27 nodes and the load share one VM with 32 cores and one disk. The links have the RTTs of `regions.toml` and 1% loss, and each fsync takes 8 ms more.
A run has 10 s of warm-up and 20 s of measurement, which is too short for trimming and sustained compaction. The builds have no LTO. No run had a violation.

```sh
scripts/measure-pinned.py PROGRAM --regions 9 --nodes-per-region 3 --no-pinning --rtt-matrix regions.toml \
    --rate RATE --warmup-s 10 --duration-s 20 --request-timeout-s 10 --time-use
```

`scripts/measure-main-job.py` has since replaced `--time-use`.

## The table

It has one run per rate of `59130293`, on an otherwise idle Intel Xeon at 2.1 GHz with under 2 s of steal time. Remote latencies are in ms above the RTT.

| Offered per s | Limit | 25,000 | 150,000 | 250,000 |
|---|---|---|---|---|
| **Result** | | | | |
| Completed per s | All | 24,962 | 149,946 | **240,326** |
| Unanswered | 0 | 0 | 0 | **147,839 (3%)** |
| Remote commit: median; p99 | 8 | 15; 23 | 21; 58 | 92; **unanswered** |
| Remote read: median; p99 | 0 | 5; 12 | 10; 23 | 59; **unanswered** |
| Server CPU per transaction, µs | About 45 | 450 | 137 | 94 |
| **Phases:** s until 50%, 90% and all of the nodes had finished | | | | |
| Creation of the databases | Not computed | 21, 21, 21 | 20, 20, 20 | 20, 20, 20 |
| Preload | Not computed | 6, 6, 6 | 6, 6, 6 | 6, 6, 6 |
| Load | 30 | 31, 31, 31 | 32, 32, 33 | 34, 35, 36 |
| Entries of the load's last node; of the median node | | 63,880; 41,440 | 87,652; 84,457 | 26,535; 52,119 |
| **The 32 cores** during the measurement | | | | |
| Busy; idle with disk I/O pending; idle otherwise | | 39%; 7%; 54% | 76%; 5%; 18% | 88%; 3%; 9% |
| Cores of all nodes; of the median; of the busiest | | 11.2; 0.41; 0.48 | 20.4; 0.73; 1.02 | 22.7; 0.80; 1.07 |
| **The nodes' CPU time** | | | | |
| Computing, in user space | | 78% | 83% | 86% |
| Sending and receiving, in the kernel | | 11% | 9% | 7% |
| Files, in the kernel | | 6% | 4% | 4% |
| Wake-ups and other kernel work | | 6% | 4% | 4% |
| **Waits** | | | | |
| Threads of the nodes that wait for a core | 0 | 0.1 | 4.7 | 16.2 |
| One log sync, ms | 8 | 8.6 | 9.0 | 10.2 |
| From an entry to its quorum, ms | 8 | 11.4 | 14.1 | 23.7 |
| Bundles per entry | | 1.6 | 4.9 | 17.6 |
| The load generator's send delay, p99, ms | 0 | 2 | 4 | 202 |
| Leader changes | 0 | 0 | 1 | 7 |

- **The limits.** A commit needs one RTT and one fsync, and a read one RTT. The load lasts 30 s by its schedule. The CPU limit is an [estimate](earlier-performance.md), not a measurement:
  35 µs, plus 17 µs for the 55% of the transactions that are remote, plus a share of 9 µs per entry.
- **The method.** A node has finished a phase when it has applied 99% of the entries that it applies in it, sampled once per second. So a tail below 1 s does not show, and a phase includes up to 2 s of its neighbors.
  The CPU shares are `perf` stacks at 19 Hz, and the waits for a core are from `schedstat`. Both cover the measured 20 s, which end before the first node finishes.

## Why the last were last

- **The phases have no tail** above 1 s. The job is an open loop, so its tail is the slowest 1% of the requests.
- **At 25,000/s the nodes mostly wait** for requests, the WAN and the fsync. The median commit is within twice its limit. A local read, which needs neither the WAN nor a sync, takes 4 of the other 7 ms.
- **At 150,000/s the slowest 1% are in all tenants alike,** with p99s of 56 to 61 ms, so no hot database causes them. Threads wait for a core although 18% of the time is idle. The read p99 is 35 ms lower, which points at the path to a quorum.
  The longest sync on the shared disk was 605 ms, which may be from the preload. No single request was traced.
- **At 250,000/s the machine is saturated.** The load generator itself dropped 124,887 arrivals that were late or exceeded its memory, and about 23,000 requests ended as `overloaded` or `unavailable`. The last node had half of the median's entries, so it did not have more of them; its delay was not traced.

The nodes are busy, and mostly in user space, at about twice the estimated limit. So the next gain on this hardware is less work per transaction, not another coordination. No function was profiled, and nothing was tuned.

## What the fixes cost

`3fea47d4` and `8ac0be7d` alternated at 100,000/s on an otherwise idle AMD EPYC VM with 32 cores, each with its own load generator. `8ac0be7d` precedes the exact shares. Every request was answered.

| | `3fea47d4` | `8ac0be7d` |
|---|---|---|
| Server CPU per transaction, µs | 202, 202, 186 | 204, 198, 194 |
| Remote commit, median | 20.0, 21.1, 28.5 | 20.9, 24.6, 25.7 |
| Remote commit, p99 | 68, 61, 117 | 66, 57, 104 |
| Remote read, p99 | 54, 49, 28 | 53, 43, 66 |
| Feed, p99 above RTT / 2 | 166, 163, 160 | **194, 238, 178** |
| Creation of the databases, s | 18, 18, 18 | **20, 20, 20** |
| Steal time, s | 0.5, 2.1, 4.3 | 0.9, 17.8, 1.0 |

CPU time and commit latency differ by less than the runs do. The feed's p99 and the creations are worse in every run. The load generator's send delay had a p99 of 9 to 47 ms, which is part of every latency.
