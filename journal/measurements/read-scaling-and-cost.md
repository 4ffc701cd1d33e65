# Read scaling, hot leaders and the cost of a transaction

On one busy database, the median commit p99 above the RTT fell from 44 to 21 ms for `title.toml`, and from 28 to 20 ms for `rewards.toml`.
**CPU per transaction rose in all three workloads, by 17 to 44%, and `arcade.toml` shows no gain in its commit latency.**

## Method

Model-run on an otherwise idle 32-core AMD EPYC VM with 128 GiB, whose host has other tenants. *Old* is `08ba9a9b` and *new* is `ac073e39`, both release builds.
They ran in turn, three times each. Each used its own load generator and SDK, with the script and the workloads of the new commit.

Every run is `scripts/measure-pinned.py` on a new cluster. Unless stated, that is Pinned-18: 3 regions of 6 one-core nodes, an RTT of 150 ms, 1% loss and an 8 ms fsync.

Latencies are p50/p99/p99.9 of remote requests, in ms above the RTT. CPU is that of all nodes per transaction, and the busiest nodes are in percent of a core.
Steal is the sum over all cores during the measurement. Send delay is the load generator's p99. **No finished run had a violation.** A measured interval had
unanswered requests only where a table shows them.

## `arcade.toml` at 22,500/s

12 s after a warm-up of 10 s. All runs completed 22,430/s.

| Version | Commit | Read | CPU, µs | Busiest node | Steal, s | Send delay, ms |
|---|---|---|---|---|---|---|
| Old | 16.6/25.6/36.3 | 6.5/14.4/26.8 | 280 | 39 | 0.2 | 5.4 |
| Old | 16.4/43.0/144.3 | 6.3/11.9/17.4 | 263 | 37 | 0.1 | 1.6 |
| Old | 16.6/22.9/26.7 | 6.5/11.9/16.4 | 292 | 43 | 0.4 | 1.0 |
| New | 17.3/37.6/70.4 | 5.9/12.3/18.3 | 328 | 45 | 0.5 | 1.0 |
| New | 14.9/21.3/30.0 | 5.1/10.4/15.0 | 307 | 44 | 0.1 | 0.7 |
| New | 16.1/65.5/84.7 | 5.8/58.0/74.4 | 346 | 47 | 4.3 | 44.0 |

The median CPU time rose from 280 to 328 µs, and the ranges do not overlap. The cause was not isolated. The median commit p99 rose from 25.6 to 37.6, which is inside the old range.
The last new run had steal time and a late load generator. One run of each version had late commits without late reads or steal, as slow fsyncs would cause; their times were not recorded.

## `title.toml` at 24,000/s

10 s with `memory_mib = 3072`. The warm-up was 10 s for the old version and 30 s for the new one, whose read replicas must load. So the old version had less time to recover from its initial overload.

| Version | Completed per s | Commit | Read | CPU, µs | Three busiest nodes | Unanswered | Unanswered in the warm-up | Steal, s | Send delay, ms |
|---|---|---|---|---|---|---|---|---|---|
| Old | 23,979 | 18.3/32.5/38.8 | 10.4/28.9/37.7 | 156 | 93, 32, 31 | 0 | 69,943 | 0.0 | 3.4 |
| Old | 24,021 | 20.3/44.1/57.4 | 12.8/76.2/94.3 | 161 | 95, 36, 29 | 0 | 69,052 | 0.1 | 3.6 |
| Old | 22,416 | 30.1/unanswered | 57.2/unanswered | 169 | 99, 37, 26 | 13,716 | 100,210 | 0.3 | 5.1 |
| New | 23,984 | 15.5/21.1/25.1 | 9.7/18.0/21.4 | 232 | 60, 55, 54 | 0 | 25,299 | 0.1 | 0.8 |
| New | 23,979 | 15.5/21.3/25.5 | 9.4/17.7/21.6 | 227 | 64, 53, 50 | 0 | 13,403 | 0.1 | 0.9 |
| New | 23,987 | 15.9/21.8/26.7 | 9.9/18.7/24.3 | 236 | 62, 53, 50 | 0 | 20,943 | 0.1 | 0.9 |

Every unanswered request was refused as `overloaded`, so the new version also refuses requests when this load starts at once. In the third old run, the answered
commits had a p99 of 49 and the answered reads one of 548.

## `rewards.toml` at 20,000/s

8 s after 10 s, with `key_count` reduced from 3 million to 300,000. *No hot leader* is the new version with `placement.hot_cpu_percent` and `placement.hot_requests_per_s`
at 1,000,000. All runs completed 19,977 to 19,995/s, with a send delay of at most 0.7 ms.

| Version | Commit | Read | CPU, µs | Three busiest nodes | Steal, s |
|---|---|---|---|---|---|
| Old | 14.2/28.3/39.0 | 4.9/20.3/28.9 | 146 | 74, 29, 29 | 0.0 |
| Old | 14.1/23.1/28.3 | 4.8/14.8/21.0 | 147 | 72, 30, 29 | 0.0 |
| Old | 14.5/28.7/39.5 | 5.2/21.4/32.3 | 157 | 77, 32, 32 | 0.2 |
| No hot leader | 14.1/21.6/25.7 | 4.7/13.8/19.0 | 186 | 83, 35, 32 | 0.0 |
| No hot leader | 13.9/20.6/26.7 | 4.5/12.8/19.3 | 182 | 80, 34, 32 | 0.1 |
| No hot leader | 13.9/20.9/24.3 | 4.5/12.6/17.4 | 181 | 80, 40, 28 | 0.1 |
| New | 14.6/20.1/23.8 | 4.9/11.2/16.9 | 188 | 53, 49, 34 | 0.0 |
| New | 15.0/20.9/24.6 | 5.4/12.6/17.8 | 207 | 56, 56, 38 | 0.2 |
| New | 14.3/19.6/23.5 | 4.9/11.1/16.5 | 185 | 52, 49, 31 | 0.0 |

## Not measured

Each repeat had a time limit, which the first workloads used up.

- **`title.toml` at 40,000/s**, new version. The limit ended all three runs after 62 to 66 s, of about 78 s needed. They gave no result.
- `title.toml` at 8,000/s, and the highest rate of either version on any workload.
- `large-messages.toml`, new version. The old one ran at 100/s on 3 regions of 3 nodes, for 6 s after 2 s, without steal. Commits took 162/326/483 and 162/324/344,
  and reads 303/476/490 and 303/461/481. The limit ended its other run.
- `range-deletions.toml`, which the old load generator cannot parse. The new one cannot create databases on the old nodes.
- `rewards.toml` with all its keys, `subscribers.toml`, `uniform.toml`, `leaderboard.toml` and `scripts/measure-overload.py`.
