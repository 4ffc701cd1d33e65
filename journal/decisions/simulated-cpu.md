# CPU time in the simulator

## Problem

Work took no virtual time, so no queue formed behind it. The simulator could not show unfairness, a slow node or a retry storm.

## Options

| Option | Result |
|---|---|
| Measure the real time of each step | Not built. A seed would no longer replay |
| A constant per input | Not built. A turn with 10,000 bundles would cost as much as a heartbeat |
| Counted work: messages, bytes, writes, bundles, rows | Chosen. A wrapper of the store and the pipeline's metrics supply the counts, so production code needs no hook |

Outputs take effect at the end of a task's slice, so a crash can now fall between a turn and its writes.

Two guesses were wrong. A connection first yielded after 50 µs, which left the backlog in the socket, where the leader's fair queue
could not see it; the server reads until the socket is empty. And jobs first shared one thread per core, while the server gives each its own.

## Findings

All figures are in virtual time, on cores 10 times slower than nominal.

- **A retry storm that did not end.** Scans with a timeout of 100 ms and no backoff kept the goodput near 1% after their cause was gone.
  Expiry capped the backlog, so it did not grow, and the scheduler saw no overload. Expiry now counts as growth.
- **Jobs displace the event loop.** With 8 scan jobs of one database on one core, its neighbor's p99 was 468 ms. An earlier version of the model,
  with one job thread, gave about 50 ms.
- **Refusals are not free.** 70,000 callers that each retried a single cancellation about every 200 ms, ignoring credits, did not finish in 120 s.
  Our estimate is that the refusals alone need 3.5 cores of each gateway. They finish since [refusals are paced](../bugs/fixed/kb21-retry-storm.md).
- **A check that was too narrow.** It allowed a fast clock to advance the commit time by 2 s, although the documented limit is 2.6 s. A paused leader
  reached 2.14 s. The check now computes the bound from that limit and the clock's rate.

## A retry storm of refusals

This section precedes [the fix](../bugs/fixed/kb21-retry-storm.md).

Seeds 920000641 and 920005281 fail the liveness check at `9246e057`. Each has one node with one core, 100 times slower than nominal.
About 800 closing cancellations retry after 0 to 400 ms and ignore credits. Each refusal costs a system call of 500 µs, and each step of
an admitted request waits behind all that are ready. From second 100 to 120:

| Seed | Refusals per s | Cost of the gateway's slices, s | Their duration, s | Cost of all jobs, s |
|---|---|---|---|---|
| 920000641 | 1,420 | 14.7 | 18.6 | 0.4 |
| 920005281 | 740 | 8.1 | 19.6 | 0.2 |

**The system has a limit.** The server also has one task per connection in a FIFO run queue, and one write per reply to a unary request. That is
from its source; no real node was measured. The storm needs no fault. These are the times until such callers of one node, with one cancellation each,
have their results:

| Slowdown | `max_pending_bytes` | 1,000 callers | 3,000 | 10,000 |
|---|---|---|---|---|
| 100 | 8 KiB | 11 s | 2,260 done in 120 s | None done in 120 s |
| 100 | 256 MiB | 2 s | 4 s | 2,560 done in 120 s |
| 10 | 8 KiB | 1 s | 2 s | 79 s |
| 1 | 8 KiB | 1 s | 2 s | 5 s |

The options were emulated in the simulator's host, and in the seeds only from second 30, so that the storm was the same. None is built.

| Option | The two seeds end at | 3,000 callers of the first row |
|---|---|---|
| Refusals arrive 30 ms later | Both fail | 119 s |
| One system call for all refusals of a slice, which requires a shared connection | 34 s, 36 s | 8 s |
| At most 128 new requests per pass over the run queue | 118 s, 62 s | 22 s |
| At most 16 | 34 s, 36 s | 6 s |

The remedy is a bound on the intake of all connections per pass. It belongs in the server first: in the model alone, it would hide the limit.

**The model had an error.** It multiplied a whole slice by the number of threads at its start, so a job of 1 ms doubled a slice of 200 ms.
That delay is now bounded by the jobs' own cost. Before refusals were paced, the correction made saturated gateways refuse 7 of a neighbor's 1,001 commits.
