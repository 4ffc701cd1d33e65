# The cost of reads on followers

These model-run figures come from single runs of `scripts/measure-pinned.py` with `title.toml`, for 8 to 10 s, in a build without LTO. The host was a busy 32-core VM
with a load average of 50 to 120, so they show proportions, and no capacity. No run had a wrong answer.

## Where the time goes

One region of 10 one-core nodes, no added fsync delay, 30,000/s, no steal. Each read server answered about 2,600 reads/s.

| Node | Core | Shares of the sampled user time |
|---|---|---|
| Leader: 8,950 commits/s and no read | 59% | RocksDB 11%, pipeline 10% |
| Follower: 370 read indexes/s | 60% | RocksDB 28%, led by searches in the memtable and in index blocks; the row layer 5%. Job threads had 16% |
| Read replica | 26 to 34% | The row layer 18%, of which 11% are insertions |

So followers saturate first. A row that misses the block cache is looked up twice, on the event loop and in a job, even if the page cache has it.
Neither that nor the reuse of iterators was tried.

## Reads on the event loop

One region of 3 three-core nodes, so without read replicas; no added fsync delay; 36,000/s, all completed. Latencies are p50 / p99 in ms.

| Point reads per turn | Commit | Read | CPU per transaction, µs | Steal, s |
|---|---|---|---|---|
| 512, the first choice | 29 / 170; 25 / 66 | 54 / 472; 45 / 177 | 159; 154 | 2.1; 1.0 |
| **128** | 22 / 63; 16 / 48; 20 / 52 | 32 / 127; 24 / 148; 31 / 156 | 160; 158; 165 | 1.9; 1.0; 1.3 |
| 0: only jobs | 19 / 121 | 66 / 727 | 172 | 0.9 |

With 512, a follower took only about 120 turns per second, so its acknowledgments were late. With 128 it took 300.

## Misses

One region of 5 two-core nodes completed 31,000/s of 55,000/s, and 31,000/s of 67,000/s, with 30 and 19 s of steal. The followers were overloaded from the start, and no read replica
began to serve within 26 s. The target of 80,000/s on 12 cores is not shown.
