# CPU per transaction in a flat profile

## Problem

`arcade.toml` at 150,000/s on 27 nodes has no hot spot. The allocator has 11% of the samples, but its largest caller has 0.9%.
Copies have 5%, with no caller above 0.4%, and first accesses to pages 4 to 5%. The QUIC task has 16%, the shard tasks 13%, the
TCP tasks 13% and the client streams 13%. Other allocators had [made no difference](../decisions/throughput-leader-loop.md). A node runs
much code between two wake-ups, so code layout was the remaining candidate that needs no redesign.

## Profile-guided optimization

`scripts/build-optimized.sh` against `cargo build --release`, both with link-time optimization and the server code of `40d4ca5`.
Three alternating runs of `scripts/measure-performance.sh` on a 32-vCPU AMD EPYC VM. The host withheld 20 to 30 s of CPU time in the first
pair of mixed runs.

| Measure | Release | Profile-guided |
|---|---|---|
| Mix at 100,000/s: CPU per transaction, µs | 184, 171, 190 | 164, 165, 167 |
| Its commit p99 minus RTT, ms | 45.3, 25.5, 29.2 | 35.5, 27.3, 27.7 |
| Mix at 250,000/s, which saturates the machine: CPU, µs | 79, 81, 84 | 76, 82, 80 |
| Its commit p99 minus RTT, ms | 1,962, 110, 1,528 | 704, 143, 59 |
| Purchases completed of 300,000/s, thousands | 177, 243, 211 | 239, 221, 270 |
| Their CPU, µs | 40.1, 31.5, 38.8 | 31.6, 33.2, 28.3 |

Only the first row's ranges do not overlap: 10% at the median. The training runs use the same workload files at lower rates, so
another workload may gain less. RocksDB is not instrumented.

It is a script and not the default build, because Cargo cannot run a training load, and a stored profile is valid for one compiler
and one commit. Two things failed first. A node ends with `_exit`, which skips the handler that writes the profile. And
Debian's `llvm-profdata` 14 cannot read the profiles of LLVM 22, which showed only after the first build; the script now checks the version first.

## Compression within a region: not built

Per transaction at 100,000/s with an MTU of 1,500, clients exchanged 0.77 packets and 670 bytes, the nodes of a region 1.0 and 909, and
regions 1.0 and 870. We recorded the TCP writes between nodes once, at 150,000/s, and compressed each write offline:

| Sender | Bytes per write | Size with LZ4 | With Zstandard 1 |
|---|---|---|---|
| The leader of the most popular `inventory` database | 31,000 | 88% | 85% |
| The leader of the counter | 28,000 | 55% | 45% |
| All | 3,200 | 81% | 76% |

The busiest link carries random values, so it would gain 12%, and every commit would pay the CPU.
