# The ranking of databases

**Problem.** The status page ranked ten databases by requests. A tenant whose scans used a core ranked below a cheap counter, and "12 refused/s" named no tenant.

## What is measured where

- **CPU.** Placement divided a shard's time by estimated work, and the estimate counts at most 100 rows of a scan. So a cheap neighbor was charged for the scans. Jobs that serve one
  database were already timed, and are now charged to it, also for placement and also on followers. A read replica's task is timed in one poll of 8, like a shard's turns.
- **Requests.** Only a gateway sees latency and every refusal. It counts by database, status and latency bucket in one hash table, which is summed only on demand.
  A dense histogram per database was rejected without a trial: about 20 KB for each of 60,000.
- **Metric labels** stay free of names.

## Collection

Sending all rows would cost each viewer 60,000 rows from each of 1,000 nodes. With only each node's top ten, most shares of a listed database would be missing. So a ranking takes two
surveys: candidates, and then all shares of the best ones. Latency buckets add up, so the percentiles are those of all requests. The order is approximate for a load that is
small on every node; the figures of a listed database are not.

## Figures

One run of `arcade.toml` with 60,000 databases, at 15,000 transactions/s on 6 nodes in 2 regions 150 ms apart. The 32-core machine had a load of about 55, so only shares are meaningful.

| Figure | Value |
|---|---|
| Counting requests and CPU time, by the self time of its functions in `perf` | 0.14% of the nodes' samples |
| The keys of counters in request records, and the other work for [erasures](erasures.md), likewise | 0.05% |
| One ranking or search | 0.42 to 0.74 s, of which 0.3 s are the two round trips |

A node that does not answer adds the survey's timeout of 2 s, also to `kuroshio status`.
