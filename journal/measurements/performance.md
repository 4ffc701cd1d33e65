# Measuring the targets against the baseline

## Problem

Earlier figures were single runs on busy machines. [The manual](earlier-performance.md) needed alternating runs on a quiet one,
from a script that works with both versions. The plot's data is in `performance-current.txt` and `performance-baseline.txt`
([the last series](#the-series-on-a-contended-host)). The other sections describe the first series, whose headline runs are in
`performance-earlier.txt` and `performance-earlier-baseline.txt`.

## Choices of method

- **Each version runs its own benchmark**, because the SDK's flow control is part of what changed.
- **The failover gap is taken with local clients only.** With remote clients, replies that left before the failure arrive for up to
  169 ms after it, which could hide the whole gap of a killed leader.
- **A tenth of the databases** for all but the headline, because creating and verifying 60,000 takes 27 s per run. This favours the
  baseline more than the current version: its p99 was 60 ms with 60,000 databases and 48 to 52 ms with 6,000 at 3% loss, against
  26 to 28 ms for both.
- **Steal time is printed per scenario.** An idle VM is not a quiet one: the host withheld 7 to 569 vCPU-seconds per series. In the 9-region series it
  withheld more from the baseline in every pair, so only undisturbed runs should be compared.

## The run with 13 elections

The first headline run of `22cc11f` had 13 elections and a commit p99 of RTT + 998 ms in all tenant classes, with 36 s of steal time.
No answer was wrong or unknown. The baseline had no election in headline runs with 45 and 84 s, so steal time alone does not explain it.

The load generator's p99 send delay was only 10 ms and the read p99 80 ms, so the machine as a whole did not stop. About 6% of the
commits waited for 0.3 to 1.4 s. That fits a stall of the one disk for over 1 s, after which a leader resigns, although its
followers share the disk. **This is a hypothesis:** the script deletes the logs, and nothing recorded the disk's latency.
A frozen file system later [reproduced such elections](../decisions/elections.md#a-stall-of-all-disks), and that cause is fixed.

The baseline had one election without a fault, while it was overloaded at 250,000/s.
On one region it had seven, overloaded by the hot counter with 74 s of steal time.

## A lower median

The scenario `reduced` at `dc9bc21`, alternating, as p50/p99/p99.9 in ms above the RTT:

| Settings | Run 1 (66 to 86 s of steal time) | Run 2 | Run 3 | CPU in runs 2 and 3, µs |
|---|---|---|---|---|
| Default | 61.5/188/243 | 18.1/28.8/34 | 17.7/28.5/36 | 179, 183 |
| 3 overlapped syncs, event window 250 µs, request interval 1 ms | 37.6/98/144 | 16.6/28.5/36 | 16.9/28.8/38 | 200, 203 |

The variant takes 0.8 to 1.5 ms off the median for 11% more CPU, and raises the read p99 from 13 to 15–16 ms. It does not reach
15 ms, so the defaults stay.

## Unknown outcomes

No run had a violation. Unknown outcomes occurred only above capacity, with a request timeout of 4 s: 0.46 to 0.59 million of
2.7 million purchases offered at 300,000/s (warm-up included), and 1.2 to 3.7 million in each of the baseline's runs on one database.

## The headline after the last fixes

The router, the congestion controller and dedupe changed after `22cc11f`. These runs of `b1515dd` are from another 32-core VM, idle
but with a lower CPU weight on its host. The last four alternate with `759addd`, built without link-time optimization. None had a
violation.

| Commit | Measured, s | Commit p50 / p99 / p99.9, ms | Load generator's p99 send delay, ms | Steal, vCPU s |
|---|---|---|---|---|
| `b1515dd` | 20 | 57.7 / 405 / 671 | 188 | Not recorded |
| `b1515dd` | 10 | 27.8 / 73 / 95 | 25 | 20 |
| `759addd` | 10 | 20.8 / 42 / 58 | 9 | 2 |
| `b1515dd` | 10 | 18.6 / 31 / 41 | 4 | 1 |
| `759addd` | 10 | 20.2 / 36 / 46 | 6 | 3 |

The one undisturbed run shows no regression, and one run cannot exclude one. The servers need 19 of the 32 vCPUs, so the tail grows
quickly when the host withholds any.

## The series on a contended host

`41aa056` alternated with the baseline on a new VM. Its vCPUs waited for the host for 4,118 s in 1,464 s, against 38 s in 232 s on the
VM of a trial a few minutes before. Every scenario on 9 regions except `large-values` had at least 19 s of steal time. The series was run once,
and the manual has all of it. To save time, the baseline ran four scenarios, and Valkey was the only peer.

- **It shows** that no answer was wrong and that no fault-free scenario had an election, in 24 runs. The baseline had 94 elections in its 12.
  At 100,000/s every transaction had an outcome; above that, up to 1.5 million per run had none.
- **It cannot show** whether the changes since `22cc11f` cost latency. CPU per transaction in the headline did not rise: 167, 187 and 170 µs against 184 to 186,
  but queueing also enlarges batches.
- **Steal time understates the contention.** Two purchase runs with 6 s each completed 152,000 and 158,000/s, against 229,000/s in the trial. The
  unchanged Valkey fell from 77,000/s to between 48,000 and 59,000/s.
- **Unexplained:** one run at 3% loss had a commit p99 of 1,869 ms with a read p99 of 308 ms. In one headline run, the counter's p99 was 684 ms and that of
  the other classes at most 260 ms.

The trial tested the commands at `ebad76c`, once each:

| Scenario | Result | Steal, vCPU s |
|---|---|---|
| `pause` | Gap 372 ms; commit p50/p99/p99.9/max 22/78.5/417/669 ms | 23 |
| `purchase` | 229,000/s at 35.4 µs; the baseline 77,000/s at 80 µs | 0; 0 |
| `hot-counter`, baseline only | 199,000/s at 25 µs | 1 |
| All peers | In the manual | Not recorded |

Its p99 at 200,000 purchases/s was 41 ms. **That may be a regression:** three passes of `dc9bc21`, the first two disturbed, had 13 to 20 ms.

| Workload | System | Commits/s | p99, ms | CPU per commit, µs | Ratio |
|---|---|---|---|---|---|
| Purchase | **Kuroshio**, 200,000/s offered | 199,600–200,000 | 13–20 | 31–32 | |
| | Valkey 9.1.0, pipelined (weaker) | 70,600–81,500 | 46–50 | 22–25 | 2.7, 2.8, 2.5 |
| | etcd 3.4.16, version as counter (weaker) | 10,100–11,100 | 400–529 | 762–826 | 20, 18, 19 |
| | PostgreSQL 18.6 | 8,200–9,500 | 335–380 | 695–760 | 24, 21, 21 |
| | etcd 3.4.16, compare-and-swap | 2,400–2,900 | 437–564 | 3,007–3,462 | 83, 72, 68 |
| Hot counter | **Kuroshio**, 500,000/s offered | 499,500–499,700 | 18–20 | 15–16 | |
| | Valkey, pipelined (weaker) | 207,900–284,600 | 11–15 | 6–8 | 2.4, 2.4, 1.8 |
| | etcd, version as counter (weaker) | 22,100–25,000 | 117–125 | 335–383 | 23, 22, 20 |
| | PostgreSQL, one session | 960–1,175 | 1.1–1.4 | 793–915 | 506, 520, 425 |
| | etcd, compare-and-swap, one session | 802–929 | 1.6–1.9 | 2,501–2,912 | 607, 623, 538 |

## The headline on a quiet host

The contended series could not exclude a regression, so we ran the headline once more on a new VM: `40d4ca5` alternating with `035b568`.
The manual has both series, and `performance-quiet.txt` the output of the newer commit.

| Version | Commit p50, ms | p99 | p99.9 | CPU, µs | Steal, vCPU s |
|---|---|---|---|---|---|
| `40d4ca5` | 20.9, 17.9, 17.7 | 36.9, 27.4, 26.9 | 50.6, 34.2, 33.0 | 186, 190, 189 | 56, 3, 1 |
| `035b568` | 18.4, 18.3, 18.3 | 28.1, 27.6, 27.3 | 34.6, 33.2, 33.3 | 196, 200, 200 | 2, 1, 2 |

**The changes between them cost about 0.5 ms and 5% of CPU** at this rate. They include the memory reservations, the gateway's windows and the
polling of feeds on followers; we did not separate them. The disturbed run of `40d4ca5` had one election.

An earlier pairing of `40d4ca5` with `4895910`, with runs of 5 or 6 s and up to 33 s of steal time each, gave:

| Measure | `40d4ca5` | `4895910` |
|---|---|---|
| Mix at 250,000/s: commit p50, ms | 144, 31, 31 | 56, 45, 56 |
| Its p99 | 5,542, 663, 128 | 6,009, 467, 448 |
| Its CPU, µs | 75, 82, 82 | 80, 82, 80 |
| Purchases completed of 300,000/s, thousands | 212, 226, 172 | 240, 263, 232 |
| Their CPU, µs | 36.2, 33.1, 42.3 | 32.0, 31.0, 32.9 |
| Hot counter at 500,000/s: p99, ms | 28.7, 30.0, 970 | 29.2, 23.8, 26.1 |
| Gap with a paused leader, ms | 386, 359, 376 | 354, 353, 364 |

## The cost of the fixes since `46e4bfa`

[The manual](earlier-performance.md#cost-of-the-fixes) has the three alternating runs. Without steal time, the p50 rose by 0.5 ms and the p99 by 2 ms.
The p50 of `rate_limiter` rose by about 3 ms, which fits the further round trip of a bundle with `ttl_ms`. With steal time the p99 was 85 and 157 ms,
against 41 and 49 ms. No run had an election. We did not separate the fixes or look for that cause.
