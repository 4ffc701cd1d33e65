# The leader's serial section

## Problem

One thread stamps and resolves a database's bundles. It also decoded them, encoded their entries and freed their memory.
400,000 purchases/s allow that thread 2.5 µs each, and the three nodes on 12 cores 30 µs together.

In `perf` the thread had 22% of all samples. Of those, 27% were the row map (nine lookups per purchase, each with two hashes),
21% the allocator and reference counts, and 10% copies. The roofline is about ten cache misses of 150 to 250 ns, so about 2 µs if none
overlaps (an estimate).

## Design

| Step | Thread |
|---|---|
| Decoding into slices of the request, and the bundle hash | The event loop that received 1 KiB or more for the shard |
| Fetching | Jobs, as before |
| Dedupe, stamping, resolution, and the sizes of the records | The shard's loop |
| Feed record, request records and entry; freeing the bundles | One job per entry of 64 or more bundles; entries leave in order |
| Freeing applied values | A job |

A node with one event loop runs the same code without any of these hand-offs, except for fetches. The descriptor holds the sizes
of the feed and of the request records, so the loop measures them, and the encoder asserts that they were right. The loop still
encodes each outcome, because it needs the size and a typical outcome has about 15 bytes.

From the leader's socket to its log entry a value is now copied once in place of six times, and a follower keeps an entry as a
slice of its append. The gateway no longer encodes a bundle a second time for its hash. A slice retains its whole request, so
what outlasts the apply is a copy: cached values, and the keys of covered ranges. For the same reason a message is now copied out
of its WAN datagram.

## Chains are removed

Jobs could evaluate the independent chains of a batch on copies of their rows. `cargo bench -p kuroshio-pipeline`, 1,000 purchases
per batch, without decoding: thread CPU in µs per bundle, three runs with the variants side by side, at a load average of 60 on 32 cores.

| Variant | Loop | Jobs |
|---|---|---|
| Before, serial | 4.8, 5.5, 7.3 | |
| Before, chains in 4 jobs | 3.6, 5.6, 8.7 | 0.8, 1.1, 1.7 |
| Now, one core | 3.9, 4.3, 4.9 | |
| Now, with jobs | 2.7, 3.4, 6.0 | 0.5, 0.6, 1.0 |

As [earlier](pipeline-evaluation.md), chains leave the loop's median unchanged and add a fifth to the total. The loop pays for the
cache misses on the rows either way, and the arithmetic that the jobs take is the cheap part. With 2,000 databases and 4 bundles
per turn the new code gains nothing: 9.7 to 11.0 µs before, 10.4 to 12.3 now.

## Result

`scripts/measure-performance.sh PROGRAM purchase` on an otherwise idle 32-core AMD EPYC VM, with the nodes on 12 cores, a build
without LTO, a timeout of 3 s and `perf record` attached. Three alternating runs of 5 s (10 s in the last row), with at most 3 s of steal
time and no violation. Each row adds to the one above. The new builds also contain other changes to the gateway and the event loop.

| Variant | Offered per s | Completed, thousands per s | Loop µs | Total µs | p99, ms |
|---|---|---|---|---|---|
| Before | 200,000 | 196, 180, 171 | 5.5, 5.5, 5.9 | 33, 34, 37 | 344, 2,533, † |
| Slices, one copy, a row map with one hash | 200,000 | 200, 200, 196 | 5.0, 5.4, 5.4 | 35, 35, 37 | 29, 146, 228 |
| Encoding and freeing in jobs | 200,000 | 198, 198, 176 | 5.4, 5.5, 5.5 | 34, 37, 36 | 222, †, † |
| Decoding on the event loops | 200,000 | 200, 189, 201 | 4.8, 5.4, 5.1 | 39, 38, 39 | 13, †, 59 |
| Before | 400,000 | 180, 176, 189 | 5.6, 5.7, 5.2 | 42, 43, 41 | † |
| All changes | 400,000 | **228, 215, 248** | 4.4, 4.9, 4.1 | 36, 39, 34 | † |

† More than 1% of the requests had no outcome.

Allocating an apply's write batch once and prefetching its values took the apply threads from 5.7–6.4 µs to 5.0–5.7.

**The target of 400,000/s at a p99 of 40 ms is missed**, for the loop and for the total. No run of 5 minutes was made.

**The encoding job gained nothing by itself on real nodes**, unlike in the benchmark of the pipeline. Copies are still the loop's largest
item, at 0.85 µs. The probable cause is that the loop copies every entry twice per follower, into the append and behind the router's
header, and the entry now comes from another core's cache. Removing that needs messages of several parts in the transport. The row
map follows with about 1 µs.

## Prefetching in groups

After those runs, `perf annotate` showed that lookups still missed the cache on table lines that the prefetch of the whole batch had
loaded. A batch touches thousands of pages, so we suspect the TLB; the VM has no counters to confirm it. The loop now prefetches 32
bundles at a time, before pinning and again before evaluation. In the pipeline's benchmark, three runs side by side at a load average of
77, the lookup fell from 7.6–10.8% of the samples to 3.5–4.8%, and the loop from 3.1, 3.7 and 4.0 µs to 3.0, 3.0 and 3.2. It was not measured on real nodes.

[The next steps](../measurements/hot-database.md) removed the copies, and took the loop to between 2.2 and 2.8 µs.
