# Cost and latency of `27ef545c` against `08ba9a9b`

One database holds 40,000/s of `title.toml` at a commit p99 of 23 to 27 ms above the RTT, and large messages take one round trip.
**CPU per transaction is still higher in every workload:** at the median, by 3.4% for `arcade.toml`, 17% for `title.toml` and 42% for `rewards.toml`.
**One run of `arcade.toml` had a commit p99 of 358 ms.**

## Method

Model-run on an otherwise idle 32-core AMD EPYC VM with 128 GiB, whose host has other tenants. *Old* is `08ba9a9b` and *new* is `27ef545c`, both release builds.
They ran in turn, three times each, with their own load generators and the new commit's script and workloads. No run was discarded, and none had a violation.

Every run is `scripts/measure-pinned.py` on a new cluster, by default Pinned-18: 3 regions of 6 one-core nodes, an RTT of 150 ms, 1% loss and an 8 ms fsync. The runs are
too short to include trimming or sustained compaction. Latencies are p50/p99/p99.9 of remote requests in ms above the RTT, and U is an unanswered request.
Send delay is the load generator's p99. Steal time was at most 0.5 s in the first table.

| Workload, warm-up + measured s | Version | Commit | Read | CPU, µs | Packets | Bytes | Send delay, ms |
|---|---|---|---|---|---|---|---|
| `arcade.toml`, 22,500/s, 10 + 12 | Old | 16.6/22.8/26.9 | 6.5/11.9/16.2 | 292 | 3.59 | 1,959 | 1.2 |
| | Old | 16.6/22.9/26.8 | 6.5/11.9/16.0 | 292 | 3.54 | 1,982 | 0.9 |
| | Old | 17.9/31.6/37.9 | 7.5/20.3/25.8 | 292 | 3.43 | 1,929 | 10.7 |
| | New | 15.3/20.8/24.4 | 5.4/10.3/14.2 | 315 | 4.27 | 2,258 | 1.1 |
| | New | 16.0/24.7/39.3 | 5.5/11.3/15.6 | 302 | 4.21 | 2,259 | 3.0 |
| | New | 16.7/**358**/454 | 5.7/13.4/106 | 295 | 4.12 | 2,221 | 1.6 |
| `title.toml`, 24,000/s, 12 + 10 | Old | 33.6/U/U | 73.7/U/U | 178 | 2.45 | 12,642 | 6.5 |
| | Old | 36.5/U/U | 739/U/U | 178 | 2.42 | 12,877 | 5.4 |
| | Old | 22.0/46.5/53.4 | 14.8/68.3/83.4 | 160 | 2.53 | 12,403 | 8.9 |
| | New | 14.6/20.4/24.8 | 9.3/17.1/20.9 | 211 | 3.51 | 12,819 | 1.7 |
| | New | 14.4/18.8/22.8 | 8.7/15.6/18.4 | 201 | 3.48 | 12,593 | 1.0 |
| | New | 14.5/19.7/23.5 | 9.1/16.5/19.3 | 208 | 3.46 | 12,608 | 1.0 |
| `title.toml`, 40,000/s, 12 + 12 | New | 15.4/23.2/28.1 | 11.8/20.9/24.9 | 158 | 2.86 | 12,698 | 1.4 |
| | New | 15.7/26.9/36.3 | 12.1/29.1/40.9 | 165 | 2.88 | 13,156 | 2.8 |
| | New | 15.5/24.3/29.3 | 11.5/20.4/24.7 | 161 | 2.87 | 12,734 | 1.3 |
| `rewards.toml`, 20,000/s, 10 + 8 | Old | 14.5/30.3/40.5 | 5.1/21.3/29.9 | 159 | 2.12 | 2,172 | 0.7 |
| | Old | 14.4/25.6/31.4 | 5.0/17.1/24.0 | 154 | 2.13 | 2,164 | 0.7 |
| | Old | 13.9/23.2/28.4 | 4.5/15.0/22.2 | 140 | 2.19 | 2,176 | 0.6 |
| | New | 14.4/19.2/22.3 | 4.4/9.5/14.6 | 208 | 3.02 | 2,559 | 0.7 |
| | New | 15.2/26.4/34.5 | 5.3/18.6/25.1 | 231 | 2.89 | 2,539 | 7.4 |
| | New | 14.4/19.4/22.4 | 4.7/9.5/15.3 | 219 | 3.03 | 2,594 | 0.7 |
| `large-messages.toml`, 100/s, 2 + 8 | Old | 162/326/343 | 303/473/490 | 8,267 | 72.8 | 442,961 | 0.9 |
| | Old | 162/338/353 | 303/479/489 | 8,106 | 71.1 | 438,242 | 0.7 |
| | Old | 162/335/342 | 303/485/563 | 7,417 | 71.3 | 434,926 | 0.6 |
| | New | 12.6/15.5/16.1 | 2.7/5.0/6.4 | 8,477 | 77.7 | 513,382 | 0.5 |
| | New | 12.7/15.4/16.5 | 2.8/5.9/40.0 | 8,758 | 79.8 | 529,872 | 0.5 |
| | New | 13.1/15.8/16.6 | 3.1/5.5/6.8 | 9,297 | 80.0 | 539,024 | 0.7 |
| `uniform.toml`, 666/s, 5 + 15 | Old | 9.9/19.8/21.6 | 1.1/9.4/11.3 | 2,134 | 14.9 | 3,414 | 0.5 |
| | New | 10.0/13.1/18.9 | 1.2/3.9/6.1 | 2,571 | 17.6 | 4,030 | 0.6 |
| `arcade.toml`, 54,000/s, 8 + 12 | New | 15.5/21.3/24.4 | 5.4/10.3/13.7 | 190 | 2.64 | 2,048 | 1.3 |

`title.toml` had `memory_mib = 3072`, `rewards.toml` 300,000 keys, and `large-messages.toml` 3 nodes per region.

- The slow run of `arcade.toml` had late commits and mostly timely reads, as a stalled disk would cause. Sync times were not recorded, so the cause is unknown.
  `08ba9a9b` [once had](cost-of-the-root-causes.md) 854 ms with the same shape. [Later runs](cost-by-node-role.md#late-commits-with-timely-reads) had it when the shared disk stalled.
- `27ef545c` could lose the wake-up of a TCP socket, which `c76362dd` fixed. All new runs here had that bug.
- The first two old runs of `title.toml` left 24,111 and 34,765 requests unanswered. Against the third, the CPU time rose by 30%.
- `rewards.toml` rose by only 0 to 4% on 2 regions of 3 nodes, in [pairs](request-path.md#method). There the SDK never paused, and all nodes of the home region are replicas.
  The increase is [on the nodes with spare time](cost-by-node-role.md).
- A time limit ended the old version's run at 54,000/s before its result. The old version did not run `title.toml` at 40,000/s.

## Single runs of the new version

| Set-up | Completed per s | Commit | Read | CPU, µs | Unanswered | Steal, s | Send delay, ms |
|---|---|---|---|---|---|---|---|
| `title.toml`, local clients, 6 nodes of 2 cores, no fsync delay, 80,000/s | 80,092 | 2.7/7.0/11.3 | 9.3/15.2/20.2 | 89 | 0 | 0.2 | 2.8 |
| The same on 6 nodes of 4 cores, an 8 ms fsync, 177,000/s | 172,596 | 79/U/U | 88/349/787 | 93 | **33,813** | 4.9 | 22.3 |
| `subscribers.toml` on Host-27, 30,000/s | 29,351 | 46/266/472 | 25/134/440 | 557 | **4,146** | 42.3 | 22.3 |
| The same without subscribers | 30,051 | 17.5/26.2/39.5 | 5.3/10.8/16.9 | 386 | 0 | 2.3 | 1.1 |

Of the 1,500 subscribers, 500 lagged. `leaderboard.toml` was not run.
