# Repair at the spare rate

## Problem

The leader alone sent a snapshot, at a fixed 16 MiB/s, and a node sent and received one at a time. A lost node was repaired at 18 MiB/s, and yet the repair
of a zone tripled the p99. The target is 100 MiB/s with a p99 at most 25% higher. It is missed.

## Several sources

| Option | Result |
|---|---|
| A follower sends the whole snapshot | Not built. One large shard still has one source, whose failure restarts the transfer |
| Each source pushes a fixed half | Not built. It needs key statistics, and the slower source decides |
| The recipient requests ranges from views at one index | Chosen. A source has no state but its view, so any other can take a request |

The leader names its commit index, and each healthy voter ends an apply run there. A follower that has passed it is no source. This relies on the replicated tables
being equal at equal indexes, which the simulator checks. A chunk names its range, so a stale one cannot be taken for another after a restart.

A new leader sees every quorum as lagging, and its first heartbeat at first lifted the followers' throttles. The flag now needs two heartbeats in a row.
Both planted bugs were at first reported as missed: the audit's `assert_eq!` put its own prefix before the message that the script matches.

## Rounds

The set-up is that of [the manual](../measurements/earlier-scale.md#repair). The VMs' tunnels use their cores, which are about half busy before the repair. Each row is
one run in which one node was killed. The p99 is in ms: before the loss, after it, and during the repair. Other changes landed between the rows.

| Version | MiB/s | p99 | Finding |
|---|---|---|---|
| Three bare TCP streams, and no loss | 102 | 26, -, 28 to 35 | The roofline. Writes of 64 KiB to 1 MiB and socket pacing showed no clear order, so chunks stayed at 256 KiB |
| Tolerance 20%, two event loops | 41 | 27, 36, 42 | The loss alone uses most of the 25%: a shard of two voters waits for the slower |
| One event loop | 49 | 26, 31, 34 | Heartbeats carried the commit latency, so a busy leader throttled the follower that should relieve it. Removed |
| Fixed at 50 MiB/s per node | 146 | 25, 28, 54 | A sender's reads took 21% of its CPU. Each chunk read one feed record too many, and each seek for a split a whole one |
| Each record read once, on demoted threads; tolerance 25% | 38 | 29, 36, 39 | Reads took 10%, at about 60% of the rate. The slowest receiver stayed at 13 MiB/s |
| Tolerance 35%; two runs | 50; 65 | 25, 30, 31 in the second | The first lost a VM later, and with it its report |

On that slowest receiver, store writes, flushes and compactions took 11% of the CPU, and the tunnel 17%. Ingesting whole files would remove most of the former. It is not built.

## Against the release

One complete run each, at 3.0% and 1.4% steal time, with every answer verified. Lost VMs spoiled the other runs of three planned pairs.

| Lost | Version | MiB/s | p99 before | After the loss | During the repair |
|---|---|---|---|---|---|
| A node | `26ebd78` | About 23 | 26 | 35 | 44 (+69%) |
| A node | Current | 65 | 25 | 30 | 31 (+24%) |
| A zone | `26ebd78` | | 29 | 42 | 124 (+336%) |
| A zone | Current | | 25 | 34 | 41 (+63%) |

The load covered only the first 19 s of each zone's repair. In that time the current version copied more slowly than the release, which is the price of its p99.
A queue between regions shows in no commit latency, so moves keep their limit of 24 MiB/s.
