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
  Our estimate is that the refusals alone need 3.5 cores of each gateway. The scenarios therefore check their histories at nominal speed.
- **A check that was too narrow.** It allowed a fast clock to advance the commit time by 2 s, although the documented limit is 2.6 s. A paused leader
  reached 2.14 s. The check now computes the bound from that limit and the clock's rate.
