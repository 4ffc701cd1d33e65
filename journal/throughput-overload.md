# Overload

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

**Isolation misses its target of 25%.** Purchases at 3,000/s on 30 other databases had p50 15.8 and p99 21.8 ms alone, and
22.4 and 61.9 ms beside 800,000 adds/s. None was refused. The queues are fair, but the gateway's threads, the connections
between nodes and the CPU are not. The memory limits of the router and the gateway are still per node. A rate quota on the
busy database is the remedy today. Isolation from cold reads was not measured.

At `memory_mib = 128` a node reached 400 to 720 MiB while it loaded 1.2 GB: the minimum sizes of the queues, the entry caches
and the allocator's reserve exceed such a budget.
