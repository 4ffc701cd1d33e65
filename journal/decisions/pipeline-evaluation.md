# Evaluation: overlay, row cache and parallelism

## Problem

One event loop serves a database, so 500,000 adds/s allows 2 µs per bundle and 300,000 purchases/s allows 3.3 µs. An exact
size quota needs the old row of every written key, and a RocksDB hit costs 8 to 10 µs.

All figures are thread CPU time per bundle from `cargo bench -p kuroshio-pipeline`: three runs, with the variants running
side by side, on a 32-core AMD EPYC VM with a load average of 40 to 50. Runs differ by up to a factor of two, so only large
differences mean anything. The store is in memory, so store reads are counted, and their time is not representative.

## Serial against parallel resolution

Fetching is always parallel. The question is whether the evaluation itself should be.

| Purchases per batch | Serial: loop µs | Chains in 4 jobs: loop µs | Chains: job µs |
|---|---|---|---|
| 250 | 2.37, 3.63, 4.04 | 2.74, 4.52, 5.95 | 0.55, 0.87, 1.17 |
| 1,000 | 3.23, 4.23, 5.05 | 2.96, 5.31, 6.91 | 0.59, 1.11, 1.61 |

Evaluation is about 1 µs of the loop's work. Finding the chains and copying their rows costs the loop as much or more,
because it hashes and clones every key again, and the thread hand-off is not even in these figures. A hot key is a single
chain anyway. So `parallel_bundle_count` is off by default. The size quota is the one dependency among all bundles: jobs
ignore it, and the first quota rejection discards their remaining results.

## The overlay is also the row cache

| Cache, purchase over 1,000,000 Zipf keys | Store reads per bundle | Loop µs |
|---|---|---|
| None (only unapplied rows) | 0.88 | 2.78, 3.82, 4.75 |
| 128 MiB | 0.28 | 3.13, 3.54, 4.69 |
| 1 GiB (everything) | 0.00 | 2.37, 3.63, 4.04 |

The cache does not speed up the loop, where cache misses of the CPU replace the bookkeeping of fetches. It saves the
workers 0.88 RocksDB reads, about 8 µs per purchase (an extrapolation).

An ordered map of version lists was rejected without measurement: it costs an ordered insertion and removal per written
key. The overlay is a hash map of the newest versions with an undo log, so a commit touches no key. Ordered indexes are
built only for databases that use ranges. For queues it also remembers which ranges are completely in memory: 600 pops
after a failover read each of 500 stored rows once, and later pushes and pops read nothing.

## What limits the loop

The guess was hashing and encoding. The profile of the purchase shows memory: page faults 11 to 19% of the process, the
slot lookup 9 to 11%, the allocator about 10%, and the release of reference-counted values 6%. Storing keys of up to 32
bytes inside the slot changed the loop from 6.19, 6.33 and 4.40 µs to 5.27, 5.20 and 4.56 µs. The hot key is within its
budget (1.05 to 1.24 µs); the purchase is within it only in the best run.

Not tried: decoding keys and values as slices of the request, prefetching a batch's slots, spreading the work of one apply
(removing ids and undo records) over several iterations, and growing the slot map incrementally.
