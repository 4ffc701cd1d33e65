# 400,000 purchases/s on one database

## Problem

After [the first division of the leader's work](../decisions/serial-section.md), 12 cores completed 201,000 to 228,000 purchases/s. The target
allows the leader's loop about 2.3 µs each, and the three nodes about 22 µs, which leaves a quarter of the cores for bursts.

The roofline is an estimate. The loop must load about five cold lines of the row map and eight of a request from another core, and run
about 3,000 instructions: 1.2 µs if the misses overlap. Each replica inserts about one distinct key, and flushes and compacts it: 3 × 1.5 µs.
The gateway, TLS and the logs need about 7 µs. That is 13 µs.

Unless stated otherwise, figures are µs per purchase from `perf` samples by thread, on an 8-vCPU AMD EPYC VM, without LTO. Set-up A has
three nodes on 6 cores at 150,000/s. Set-up B has one node on 5 cores at 250,000/s. The load had the other cores.
Runs lasted 8 to 30 s, and the variants alternated.

## The loop

| Bottleneck and evidence | Change | Set-up | Before | After |
|---|---|---|---|---|
| Copies 0.42 and the kernel 0.45: each entry was copied twice per follower, and a turn woke up to five threads | A message shares its entries and is encoded once, behind the router's header. A dedicated thread leaves that to one task | A | 3.78, 3.68 | 3.36, 3.29 |
| `perf annotate` showed misses on slab slots, on an undo record that a write does not need, and on two table lines per key | A slab that reuses its lowest index; a table with linear probing; one buffer for 8 small commits; a lookup without the value | A | 3.36, 3.29 | 2.66, 2.65 |
| Moves of large requests; atomic instructions that wait for stores to cold lists | A smaller request; prefetches in those lists; a window of the id table per millisecond | B, with 2 to 7 s of steal time | 2.83, 2.74 | 2.64, 2.46 |
| The row map, 0.57. Its hottest instruction was a prefetch in a long loop, so the page walks probably did not overlap | Loops of prefetches alone; no pinning pass while every key is cached | B | 2.46 | 2.24, 2.23 |

The changes within a row were not measured separately.

**Offloading every output was wrong.** The first version also left jobs and small appends to the output task. With `arcade.toml` at
40,000/s and the cores 83% busy, reads then waited for an event loop: p50 was 25 and 27 ms, against 19 and 14. Only turns with 32 KiB
of entries, and lists of 64 replies, are offloaded now.

**The loop still encodes each outcome.** The size quota and the record limits depend on that size before the next bundle is resolved.
Encoding takes about 0.06 µs, and measuring would make the same traversal and then free the outcome on another core.

## The store

A longer apply run has fewer distinct keys per purchase, and they are closer in the skip list. Set-up A, one run each:

| Run, MiB | 2 | 4 | 8 | 16 |
|---|---|---|---|---|
| Apply, three replicas | 6.9 | 5.3 | 4.3 | 3.6 |

A run costs memory and delays a new leader, and one of tiny rows could exceed the stall timeout. So it grows from 4 to at most 12 MiB,
and only as far as the store applied in 150 ms. With equal memory shares no shard could afford that, so half of the replicas'
memory now follows the growth of their logs. A database at half of its admission limit is applied at once.

| Change, one run each | Before | After | Decision |
|---|---|---|---|
| Compaction reads with direct I/O. We had assumed that the option for its writes covered them. Its kernel time | 1.61 | 0.15 | Taken |
| No memtable filter, in the same run. Apply without kernel time | 3.8 | 3.4 | Not taken: every store read would search the skip list |
| Compact at 131,072 dense tombstones in place of 8,192. Compaction per transaction of `arcade.toml`, first 60 s | 3.8 | 0 | Taken. The run ended before level 0 was full, so this overstates the gain |

The gap index lets scans skip a queue's tombstones, so that trigger now only bounds the first scan.

## An allocator cache: rejected

mimalloc had 2.3 µs on the event loops, more than half for temporary strings and lists, because it reuses a freed block last.
A stack of 8 blocks per thread and size in front of it left 1.9 µs. The total went from 30.7 and 31.5 to 30.5 and 30.4, and the mix from
126 and 128 to 124 and 128. That does not pay for an unsafe global allocator.

## Result

`scripts/measure-performance.sh PROGRAM purchase -- --rate 400000 --duration-s 7 --request-timeout-s 3` on an otherwise idle 32-core AMD EPYC
VM, with the nodes on 12 cores and the load on the others, without LTO. Three alternating runs, no violation. The new build also has the
history segments and a changed scheduler, but neither compaction change above.

| | Completed, thousands per s | Server µs each, with refusals | The loop's share of a core | Steal time, s |
|---|---|---|---|---|
| Before | 228, 202, 201 | 37, 40, 41 | 99, 98, 98% | 0, 1, 3 |
| After | 283, **358, 358** | 31, 28, 28 | 84, 94, 94% | 53, 0, 1 |

With 8 generator threads in place of 16, one run of 25 s completed 367,000/s at 26 µs. One at 330,000/s had 186 s of steal time,
and completed 272,000/s.

**The target is missed.** The excess is refused, so these runs have no p99. The loop is still the limit, at 2.6 µs under overload, when
requests go cold in its queue. Its profile is flat, but for 0.3 µs of moves and 0.3 µs of wake-ups. The event loops are the largest
part of the total, at 14 µs, of which the kernel has 3.5 and the allocator 2.

With all changes, set-up A held 140,000/s for 5 minutes at 30.6 µs, p50 10 ms and p99 61 ms, with 40 s of steal time and a generator whose own
p99 delay was 16 ms. The p99 had no trend, and 42 million answers were verified. The loop took 2.8 µs at that rate, 0.5 of them in the kernel.
The leader peaked at 1.6 GiB, and the three nodes used 13 GiB of disk.

One region of `arcade.toml` with a tenth of the databases, at 40,000/s in set-up A, took 107 and 112 µs after the third change to the loop,
against 118 and 123 before. That build also has a faster follower feed.

With link-time optimization on 12 cores, one run of 5 minutes at 320,000/s completed 319,765/s at 27.4 µs, with p50/p99/p99.9 of 18/202/753 ms and
no violation. 83,250 purchases had no outcome, and there were 3 elections without an injected fault; their cause was not examined. Steal time was
129 s, which includes the verification, during which the machine also compiled.
