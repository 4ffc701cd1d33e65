# Measuring the targets against the baseline

## Problem

Earlier figures were single runs on busy machines. [The manual](../docs/performance.md) needed alternating runs on a quiet one,
from a script that works with both versions. The plot's data is in `performance-current.txt` and `performance-baseline.txt`.

## Choices of method

- **Each version runs its own benchmark**, because the SDK's flow control is part of what changed.
- **The failover gap is taken with local clients only.** With remote clients, replies that left before the failure arrive for up to
  169 ms after it, which could hide the whole gap of a killed leader.
- **A tenth of the databases** for all but the headline, because creating and verifying 60,000 takes 27 s per run. This favours the
  baseline more than the current version: its p99 was 60 ms with 60,000 databases and 48 to 52 ms with 6,000 at 3% loss, against
  26 to 28 ms for both.
- **Steal time is printed per scenario.** An idle VM is not a quiet one: the host withheld 7 to 569 vCPU-seconds per series. It
  withheld more from the baseline in every pair, so only undisturbed runs should be compared.

## The run with 13 elections

The first headline run of `22cc11f` had 13 elections and a commit p99 of RTT + 998 ms in all tenant classes, with 36 s of steal time.
No answer was wrong or unknown. The baseline had no election in headline runs with 45 and 84 s, so steal time alone does not explain it.

The load generator's p99 send delay was only 10 ms and the read p99 80 ms, so the machine as a whole did not stop. About 5% of the
commits waited for 0.3 to 1.4 s. That fits a stall of the one disk for over 1 s, after which a leader resigns, although its
followers share the disk. **This is a hypothesis:** the script deletes the logs, and nothing recorded the disk's latency.

The baseline had one election without a fault, while it was overloaded at 250,000/s.
