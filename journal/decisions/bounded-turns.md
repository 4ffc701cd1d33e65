# Bounding the work of a turn

## Problem

A database's turn ended after 4,096 bundles, writes and range keys, and one call of `advance_stages` gave every ready database a turn. The cost of a request depends on the stored
rows, so [one batch of patches](../bugs/fixed/patch-batch-ends-node.md) held the loop until the watchdog ended the node. The simulator charges a constant time per bundle, and could
not see this.

## Options

Only the last was built. The others fail by calculation.

| Option | Flaw |
|---|---|
| End a turn by elapsed time | The pipeline reads no clock, and the simulator's replay depends on that |
| A better count per database | 1,000 databases with one bundle of 13 ms still make a turn of 13 s |
| One count per turn, and round robin | No node ends, but a small commit waits for those 13 s |
| Deficit round robin, or fair queueing by virtual time | 1,000 equal databases become due together, and a new one has no history that would tell it from them |
| Reject every bundle above a few milliseconds | It refuses bundles within the documented limits |
| One count, and queues by the size of the next step | A step that is too large for its queue wastes up to 1 ms |

An evaluation is a pure function, so it can stop at a limit and start again later. That tells a small bundle from a large one without any history. Rank reads, rounds of score
prefetches, the insertion of fetched ranges and erasure filters have estimates before they start. Reads on the event loop count their bytes, and continue in a job after 1 MiB.

A heavy database keeps its position until a request is complete. Otherwise each would fetch its documents, and hold them while all others do the same.

## Estimates

One run of a release build on a machine with a load of 36 on 32 cores. The times are per bundle, with all its attempts.

| Bundle | Measured | Estimated | Longest turn |
|---|---|---|---|
| 2 additions | 1.2 µs | 0.8 µs | 1.9 ms |
| An increment in a document of 1 KB | 3.4 µs | 12.8 µs | 0.6 ms |
| 4 increments at depth 63 of 260 KB | 13.5 ms | 8.4 ms | 16 ms |
| 2,000 insertions and removals at the start of 120,000 elements | 4.2 ms | 2.5 ms | 4.7 ms |
| 2,000 increments, each in its own 60 nested arrays | 44 ms | 9.5 ms | 70 ms |
| 2,000 increments beside a field name of 240 KB | 2.9 ms | 7.5 ms | 5.8 ms |
| 2,000 increments of 800 digits | 28 ms | 5.8 ms | 30 ms |
| 1,000 scores; with members of 490 bytes | 7.8 ms; 18 ms | 6.8 ms; 12 ms | 8.2 ms; 16 ms |
| A cold deletion of 10,000 keys; of 2 KB each | 9.8 ms; 77 ms | 31 ms; 232 ms | 5.2 ms; 25 ms |

One attempt at the last takes an estimated 52 ms, so the limit of 250 ms is far from every bundle of this table.

## Costs

Throughput was not measured.

- Scores and patches now count, so their batches are shorter: about 150 scores, or 80 patches of 1 KB.
- With several ready databases, a step above its slice starts one or two turns later.
- Among hundreds of heavy databases, each waits for one step of every other. That includes its own small requests.
- The estimates are within a factor of 5, so the shares of the queues are as inexact.
