# The priority of the apply

## Problem

At 3,000 transactions/s per one-core node, the commit p99 was twice the median. A scheduler trace attributed the event loop's waits of over 1 ms to the thread that ran instead:
**84% belonged to the apply.** The loop's short time slice lets it preempt an apply, but with equal weights it then gets only half of the core until that run ends.
Two earlier attempts had found no gain in a lower priority. One had steal time, and the other ran at 1,250/s, where applies take 1% of a core.

## Options

One [sweep](tick-order.md#method) per workload, with intervals of 1.3 s, on 9 one-core nodes: `arcade.toml` at 27,000/s with 12 s of steal, and `rewards.toml` with 200,000 keys at 20,000/s
with 26 s. A cell has about 5 s of samples, so single stalls move it. Cells are the p99 of commits/reads, in ms above the RTT.

| Apply | `arcade.toml` | Waits of 4 loops for it, ms | `rewards.toml` |
|---|---|---|---|
| As before; the same with other limits of the log's overlap | 37/27; 30/19, 37/23 | 582; 443, 535 | 63/39 |
| Runs every 150 ms; for `rewards.toml`, 100 | 28/16 | 980 | 87/30 |
| A time slice of 0.5 ms | 30/17 | 409 | 46/27 |
| Nice +5 | | | 31/19 |
| **Nice +10** | **24/12** | **176** | **32/16** |
| The idle class | 25/12 | 30 | 31/17 |

CPU time did not change beyond the noise. The idle class could starve an apply on a saturated core.

## Decision

A run that *has slack* gets a thread at nice +10. A process cannot raise a thread's priority again without a privilege, so the replica decides before each run.

| No slack | Reason |
|---|---|
| An election, a catch-up, a snapshot or a database waits, or the backlog has reached its size threshold | The apply is then the bottleneck |
| Under 32 KiB | It ends within a tick |
| For 5 s after a run of over 125 ms | Against other busy threads, the lower weight makes a run 5 to 9 times as long, and 1 s counts as a stall |

An election can still wait for one such run that has begun. The writers of history segments, which caused 4 to 13% of the waits, now have nice +5 like RocksDB's flushes. That was not measured by itself.

## Result

`230ec7ec` and `92e3a575` in turn, `arcade.toml` at 27,000/s for 8 s. The new version also has other changes, and had less steal.

| Version | Commit p50/p99 | Read p99 | Local commit p99 | Steal, s |
|---|---|---|---|---|
| Old | 18.8/35.2, 21.5/42.4, 19.0/36.4 | 24.6, 31.2, 24.5 | 34.8, 46.5, 35.8 | 4.8, 6.1, 2.4 |
| New | 18.0/43.2, 18.3/27.7, 16.4/29.7 | 24.8, 15.9, 17.0 | 27.9, 26.5, 29.2 | 2.6, 3.0, 0.3 |

In three pairs of 6 nodes with only two cores for each load generator, the old version had a p99 of 30, 33 and 28 ms, and the new one 35, 25 and 50. In its two slow runs, the generator
sent 14 and 28 ms late at p99; the cause is unknown.
