# Verifying every answer of a benchmark

## Problem

The benchmark must check every answer of runs as large as 10 minutes at 300,000 transactions/s (180 million), also when
the load comes from many machines that share nothing but the cluster, and must cost much less CPU than the servers.

## What the history stores

| Option | Size at 180 million (computed) | Verdict |
|---|---|---|
| Bundles and outcomes | over 300 B each, over 54 GB | Does not fit. Not built |
| Verify during the run, in a reorder buffer | bounded | One unknown outcome blocks its database until it is resolved, the model competes with the generator for CPU, and split runs would exchange records during the measurement. Not built |
| Transaction id, stamp, two clock readings and a 32-bit digest | 32 B each, 5.8 GB | Chosen |

Keys, operands and values are a function of the seed and the id. The model stores the seed of a value, and builds its
bytes only when an answer contains it. The cost is diagnosis: a violation shows the model's answer, but only the status
of the cluster's.

A version check depends on what the attempt read, which no seed derives. The model keeps the versions from its own replay
of that read, so the record needs no more fields.

## Gaps in the sequence numbers

A doubled blind `set` that a later one overwrites changes no outcome and no final state. It shows only as a sequence
number that no client took, and the server's expiry bundles look the same. Ignoring gaps would therefore miss doubled
commits. The verifier fetches the feed event of every gap, and accepts only removals of keys that the model holds as
expired. Unknown bundles are cancelled first, so that none can explain a gap. If the feed was trimmed, the gap is replayed
as having no effect and counted in `trimmed_gap_count`.

The feed may or may not show the deletion of an absent key. The digest of an event is therefore a sum over its changes,
and the verifier searches the subsets of the optional ones.

## Split runs

Histories are too large to collect as files, so the workers send records to each database's owner through the cluster,
after the measurement. Real-time order is checked before that, because clock readings of two machines do not compare.
The report of one of 3 workers on `arcade.toml` (20 s, 5 tenants) measured 185 KB.

## Timing of retries

Each attempt of a read-then-commit transaction is its own latency sample. Timing a conflict's retry from the first
attempt would add whole round trips that measure the workload's conflict rate, not the system.

## Generator

Each generator is a single-threaded runtime with its own SDK clients, and serves few regions so that its requests share
batches. Tokio's timer has a resolution of 1 ms, so a second thread sleeps until each batch of arrivals is due. Under
overload, arrivals beyond a memory bound are shed and counted. Queueing them instead would keep the latency high long
after the overload has ended.

The arrival loop first ran as the future of `block_on`, which Tokio polls after every 61 tasks. A lagging generator could
then start 512 transactions for every 61 that it ran, ahead of its own connections. It is now a task. The machine was too
loaded to measure that change by itself.

## Measurements

One run each, against the real gateway and pipeline in one process without replication, on a 32-core AMD EPYC that other
builds kept at a load average of 50 to 70. CPU figures include the SDK, and are inflated by that contention.

| Workload | Rate | Client CPU per transaction | Verification after the run |
|---|---|---|---|
| `hot-counter.toml` | 250,000/s | 8.3 µs | 2.0 million answers in 0.5 s |
| Purchases on 8 databases | 200,000/s | 8.3 µs | 1.6 million answers in 0.9 s |
| `arcade.toml`, 100 subscribers | 50,000/s | 26 µs | 3.1 million answers and 60,000 final states in 4.8 s |

At 8.3 µs, 500,000 transactions/s take 4.2 cores (an extrapolation: that server did not reach the rate). The profile is
flat: first-touch page faults take 12%, allocation 6%, and nothing else over 5%. Creating the 60,000 databases took 1.1 s, and
preloading them 7.3 s.
