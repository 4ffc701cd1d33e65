# Overload

[overload-control.md](overload-control.md) continues this page, and has the later figures.

## Problem

The first load above capacity destroyed the throughput. With 200,000 adds/s offered to three nodes on a 4-vCPU VM,
10,600/s completed; of 150,000 purchases/s on 8 vCPUs, 5,100/s. The logs showed eight leaders in 13 s, and half of the CPU was
the router checking the timers of pending requests under its lock.

The leader took up to 256 inputs of 1,024 requests each before it sent a heartbeat. The followers elected another leader,
every pending request was sent again, and the next leader met a larger backlog. Doubling the row cache's table of
millions of entries was a second pause of the same kind. Memory limits did not help: they admit seconds of work.

All figures are single runs on AMD EPYC VMs whose hosts were busy. "Three VMs" is one node per 4-vCPU VM, whose
tunnels take 0.5 to 0.7 of a vCPU, and an 8-vCPU VM for the load.

## Steps

| Change | Result |
|---|---|
| The leader admits a bounded amount per iteration, from one queue per database, and refuses what has waited 100 ms. Router checks are spaced by the number of pending requests. The SDK queues the calls of a refused database | No election. Adds on 4 vCPUs: 10,600/s to 120,000/s, and 147,000/s with 600,000/s offered. Purchases on 8 vCPUs: 5,100/s to 35,000/s. The parts were not measured separately |
| A busy shard moves to a thread of its own | Purchases on 12 cores, 200,000/s offered: 80,000/s to 131,000/s, together with the row cache changes of [throughput-leader-loop.md](throughput-leader-loop.md) |
| The SDK's timer only restarts a flow that has stopped | Refusals per commit: 1.2, then 0.3 to 1.3, then below 0.1 |

## What failed

- **Yielding after each bounded iteration** gave the shard one turn per round of the gateway's streams. It used half a
  core while the gateway accepted more requests for it: receive livelock.
- **The retry budget as flow control.** Each answer returns a token, so the timer released as many calls as were
  answered, on top of those that answers released. Making it wait for 300 ms without a refusal produced a 400 ms cycle of
  overshoot.
- **A dedicated thread on single-threaded nodes.** On a crowded machine preemption counts as load, and shards with
  7,000 requests/s took threads. Those nodes now never do.
- Refusing new arrivals once the head of the queue is old was rejected by reasoning: it refuses everything for a whole
  queue delay, which would empty the SDK's window. Dropping at the head refuses only the excess.

## Result

Hot counter on three VMs, 8 ms disk. Other saturated runs on these VMs completed 351,000/s to 415,000/s.

| Seconds | Offered per s | Completed per s, thousands |
|---|---|---|
| 0 to 4 | 250,000 | 266, 250, 256, 250, 255 |
| 5 to 12 | 900,000 | 349, 328, 345, 386, 345, 338, 465, 433 |
| 13 to 21 | 250,000 | 355, 414, 440, 281, 252, 239, 258, 252, 250 |

The backlog was gone 4 s after the overload, no leader changed, and the peak resident memory was 830 of 4,096 MiB. A client
that ignores refusals was not measured; each refusal costs the gateway as much as a commit does.

At `memory_mib = 128` a node reached 400 to 720 MiB while it loaded 1.2 GB: the minimum sizes of the queues, the entry caches
and the allocator's reserve exceed such a budget.

The following sections are from `kuroshio dev` on 10 to 12 cores of a 32-core AMD EPYC VM, at top priority beside a load
average of 25 to 100, with an 8 ms disk. The benchmark verified every run, and found no violation.

## Isolation from an overloaded database

A benchmark process of its own sends 3,000 purchases/s to 9 databases for 4 s, first alone and then beside 800,000 adds/s on
another. Three of the 9 share that database's shard. Nodes have 3 threads. **The target, a p99 at most 25% higher, is missed.**

| Experiment, before the changes | p99 alone and beside, ms | Conclusion |
|---|---|---|
| Log on the VM's disk | 20.8, 49.2 | |
| Log in memory | 19.3, 37.1 | The shared log is a part: its mean sync grows by about 1 ms |
| The adds go to a second cluster on the same cores | 19.4, 19.1 | Neither the CPU nor the generator is the cause |
| No event window | 19.9, 41.7 | No gain |
| 6 threads | 19.2, 110.7 | The resource is serial |
| Yields in the TCP reader, and waking a second thread to poll the sockets | 17.2, 60.0 | A wrong guess |

Timing the router's lock found 292 holds above 1.5 ms on three nodes, 1.3 s in all and up to 67 ms. Most inserted a few hundred
requests, which we attribute to rehashing the table of pending requests. Others routed up to 31,000 replies at once. The
requests are now in a slab, and replies are routed 512 at a time. The two changes were not measured separately.

| p99 alone and beside, ms | Before | After |
|---|---|---|
| Log in memory, idle cores on the machine | 17.4, 54.3; 25.6, 35.2 | 16.1, 23.0; 17.5, 19.3 |
| Log in memory, no idle core | 19.3, 37.1; 18.3, 40.4; 18.5, 79.1; 17.3, 42.9 | 21.0, 42.1; 17.7, 46.3 |
| Log on disk | 20.8, 49.2; 17.5, 62.0 | 15.5, 28.7; 17.6, 49.8 |

The gain is clear only with idle cores; without them, the holder of the lock is probably preempted. Databases on the same shard
wait 2 to 5 ms longer at p50 than the others, and that shard's loop had iterations of up to 87 ms. Not tried: one router per shard,
and a connection of its own for replication. A rate quota on the busy database remains the remedy.

The router's memory was bounded per node. A database may now hold twice the memory that is still free, as in the leader's queue.

## Isolation from cold reads

The same 9 databases, beside uniform reads of 200 or 300 MB of rows, with `memory_mib = 128` and the tables dropped from the page
cache ten times a second. One run each.

| Cold reads offered per s | Completed per s | p99 of the others alone and beside, ms |
|---|---|---|
| 20,000 | 20,000 | 19.3, 23.8 (+23%) |
| 60,000 | 4,200 | 21.2, 24.8 (+17%) |
| 60,000, refusing reads at 4,096 waiting jobs | 19,300 | 16.4, 25.2 (+54%) |

The second row was a collapse: only memory bounded the reads, so they waited until their timeout of 3 s. The p99 beside the reads is
about 25 ms in all rows; the percentage follows the machine's noise in the first figure.

## A capped link

Two regions, 150 ms, 1% loss, remote commits of 1,000 bytes in both directions. Each node may send 10 or 40 Mbit/s to the other
region. We estimate 1,220 bytes per commit on the wire, so the capacity is 6,150 or 24,600/s. The load goes from a sixth of that to
twice that for 10 s. The client's timeout is 2 s.

Goodput fell to zero, for four reasons:

1. The window needed three round trips to react. Copies and retransmissions offered several times the link's rate meanwhile.
2. The router's only signal was a flag, read every 100 ms. It refused everything for seconds, and then admitted a burst of any size.
3. The unused window grew back to 16 MiB, so the next burst repeated the first.
4. The SDK released its oldest call, which in a lasting overload is always about to expire.

A round with both a queue and heavy loss now reduces the window at once, and stops its unused growth. The router gets an allowance
in bytes every 10 ms. The SDK releases the newest call once the oldest is overdue, which makes the oldest calls wait longer. These
were measured only together. One run per row:

| Variant | Mbit/s | Per s in the first 3 s | In the last 6 s | Seconds to normal latency |
|---|---|---|---|---|
| Before | 10 | 1,730 | 0 | 4 |
| Delay threshold of 20 ms after an overflow | 10 | 1,830 | 4,660 (76%) | 2 |
| | 40 | 6,210 | 18,290 (74%) | 2 |
| 60 ms, and no halving for delay alone (chosen) | 10 | 1,810 | 4,840 (79%) | 2 |
| | 40 | 5,750 | 20,420 (83%) | 2 |
| The same with a timeout of 30 s | 40 | 7,510 | 18,970 (77%) | More than 7 |

Nodes peaked at 254 and 435 MiB. With the long timeout the clients keep their backlog and the link stays full until it is gone; new
commits then have a p99 of RTT + 700 ms, because a full link carries no copies.

**Goodput is at the target of 80% only after the first 3 s, and 62% over all 10 s.** At the onset, retransmissions of lost and of
merely queued requests fill the link. Afterwards one direction is full and the other is not: both see the same RTT, so one direction's
queue stops the other's window. One-way delays would separate them. A limit that drops packets without queuing them was not measured.

## Shards per core

1,000 databases, Zipf(0.8), 100,000 purchases/s, three nodes of 4 threads on 12 cores. Two runs of 4 s, in opposite orders. This is
below saturation; [throughput-apply.md](throughput-apply.md) has nodes of one thread.

| Shards that a node leads | CPU µs per transaction | p50, ms | p99, ms | Peak MiB per node |
|---|---|---|---|---|
| 1 | 57.0, 50.5 | 27.6, 20.5 | 69, 41 | 822, 712 |
| 2 | 55.5, 57.0 | 22.3, 21.9 | 47, 88 | 966, 958 |
| 4 | 56.1, 54.1 | 24.5, 22.5 | 92, 47 | 975, 944 |
| 8 | 57.9, 57.5 | 28.5, 26.0 | 181, 252 | 1,203, 1,219 |

Up to one shard per core, the differences in CPU and latency are noise. With two per core, both runs still had a backlog from their warm-up.
The default of `kuroshio init`, one per two cores, stays.
