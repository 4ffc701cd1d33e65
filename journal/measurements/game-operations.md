# Speed of ranked sets and patches

The runs are model-run, with `workloads/leaderboard.toml` and `hot-document.toml`, local clients and three nodes without an added disk delay. No answer was
wrong. Half of the leaderboard's transactions are scores, and those that are below the member's best write nothing.

## On an idle machine

Three runs of `28c460f8`, each 8 s after a warm-up of 2 s, at 100,000 transactions/s. The nodes shared 12 of 32 cores, and the load had the others. The third run
had much steal time. Every request was answered. **The runs are too short to include trimming, and 10,000,000 members were not measured.** No earlier program ran beside it.

| Workload | Completed per s | Commit p99, ms | Read p99, ms | Server CPU, µs |
|---|---|---|---|---|
| Patches of one document of 1 KB | 100,050; 100,015; 100,028 | 12, 13, 11 | 12, 13, 11 | 53, 50, 56 |
| Scores and ranks among 500,000 members | 100,109; 100,134; 100,080 | 21, 18, 18 | 18, 14, 22 | 68, 62, 73 |

## On a busy host

The nodes shared 11 cores and the load had 3, on a 32-core VM with a load average of 45 to 130. These are single runs of 8 s, and all were overloaded.
**Runs of one program differ by a factor of up to 4, so they show the gain of no single change.**

| Program | Workload | Offered per s | Completed per s | Server CPU, µs |
|---|---|---|---|---|
| The B-tree (`54cfd953`) | 1,000,000 members, data in memory | 80,000 | 55,500 | 101 |
| One lookup per pin, no confirming pass (`3bdc775e`) | 500,000 members | 100,000 | 88,000 | 76 |
| The same | 1,000,000 members | 80,000 | 38,500; 23,200 | 135; 184 |
| Prefetched slots (`73471ba4`) | 1,000,000 members | 80,000 | 72,500 | 96 |
| Valkey 9.1.0, as in `compare-peers.sh` | 1,000,000 members | Closed loop | 22,200, p99 356 ms | 38 |
| A patch decodes every field's name (`54cfd953`) | One document | 100,000 | 56,800 | 57 |
| Only those that its search visits (`3bdc775e`) | One document | 100,000 | 87,300 | 43 |

- A preload of 1,000,000 members took 30 to 52 s. One of 3,000,000 did not end in 125 s, nor did Valkey's run with 10,000,000 in 135 s.
- **Scores are limited by the leader's loop**, which was 97% busy at about 32,000 scores/s. Cache misses dominate it. Lookups in the overlay took 22% of
  its samples at first, 19% and 14% with one lookup per pin, and 14% with prefetched slots. Next are the search of a branch (8%) and the allocation and reference counts of
  the rows (about 20%).
- The followers answer the ranks. Their largest cost is the memtable's search, and each query reads the three branches again.
