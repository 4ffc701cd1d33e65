# The final comparison: `cb015e0d` against `08ba9a9b`, the baseline and other databases

One database holds 40,000/s of `title.toml` on one-core nodes and 80,000/s on 12 cores, where the release completes 24,500 and 38,500/s. All of `subscribers.toml` is answered.
**Where both versions hold the load, CPU per transaction is 7 to 39% higher, and `arcade.toml` is no faster.** Purchases for 5 minutes, 10,000,000 ranked members, cold rows and 270 nodes miss their targets.

## Method

Model-run on an otherwise idle 32-core AMD EPYC VM with 128 GiB, whose host has other tenants. *Old* is `08ba9a9b` and *new* is `cb015e0d`, both release builds. They ran in turn, with their
own load generators and the new commit's scripts and workloads. No run was discarded, and none had a violation. Most runs are too short to include trimming or sustained compaction.

Latencies are p50/p99/p99.9 in ms, above the RTT for remote requests. U is a request without an answer after 10 s. Feed is the p99 from a commit to a remote subscriber, above half the RTT.
Send delay is the load generator's p99, and is part of every latency. The longest sync is that of any node in the last 1 to 2 minutes.

```sh
scripts/measure-pinned.py PROGRAM --workload FILE --rate N --warmup-s S --duration-s S --request-timeout-s 10   # Pinned-18
# title.toml: --set 'memory_mib = 3072'
# local:      --regions 1 --nodes-per-region 6 --cores-per-node 2 --fsync-delay-ms 0
# Host-27:    --regions 9 --nodes-per-region 3 --no-pinning --rtt-matrix regions.toml
```

`guilds.toml` and `presence.toml` were written for this comparison. Nothing was tuned on them, and they had run only at 100/s before.

## Old against new

| Workload, warm-up + measured s | Version | Completed per s | Commit | Read | Feed | CPU, µs | Packets | Unanswered: measured; warm-up | Steal, s: measured; whole run | Send delay | Longest sync: after the preload; at the end |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `arcade.toml`, 22,500/s, 10 + 12 | Old | 22,410 | 17.2/36.6/44.4 | 7.0/19.6/26.5 | - | 292 | 3.46 | 0; 0 | 8.3; 80 | 4.9 | - |
| | Old | 22,443 | 16.9/26.3/31.8 | 6.6/14.5/19.8 | - | 282 | 3.54 | 0; 0 | 0.1; 0 | 5.5 | - |
| | Old | 22,429 | 16.4/22.4/26.0 | 6.3/11.7/15.4 | - | 289 | 3.62 | 0; 0 | 0.2; 2 | 0.9 | - |
| | New | 22,449 | 16.8/55.3/60.8 | 6.3/44.6/50.3 | 31.7 | 324 | 4.07 | 0; 0 | 3.8; 31 | 28.6 | 91; 91 |
| | New | 22,423 | 16.1/40.4/130 | 5.6/10.8/15.0 | 33.2 | 310 | 4.18 | 0; 0 | 0.2; 5 | 0.8 | 101; 125 |
| | New | 22,432 | 15.2/20.6/24.2 | 5.3/9.9/13.9 | 31.0 | 309 | 4.29 | 0; 0 | 0.1; 5 | 0.7 | 95; 95 |
| `title.toml`, 12,000/s, 8 + 8 | Old | 11,984 | 14.9/22.5/26.4 | 6.5/19.2/2008 | - | 240 | 3.68 | 0; 4,174 | 0.0; 0 | 1.2 | - |
| | Old | 11,975 | 14.8/21.2/25.4 | 6.0/12.7/17.0 | - | 254 | 3.87 | 0; 4,869 | 0.0; 0 | 1.2 | - |
| | New | 11,974 | 13.2/17.9/23.0 | 7.2/12.7/16.5 | 18.6 | 332 | 5.35 | 0; 0 | 0.0; 0 | 0.8 | 17; 17 |
| | New | 11,971 | 13.1/17.8/23.2 | 7.3/12.5/16.7 | 17.4 | 336 | 5.34 | 0; 3,194 | 0.1; 0 | 0.7 | 28; 28 |
| | New | 11,971 | 13.8/18.6/23.0 | 7.5/12.9/16.1 | 18.5 | 346 | 5.17 | 0; 5,027 | 0.1; 0 | 0.9 | 16; 26 |
| The same, 40,000/s, 12 + 10 | Old | 24,481 | 35.6/U/U | U/U/U | - | 162 | 2.18 | 154,930; 275,740 | 0.8; 7 | 3.8 | - |
| | New | 40,021 | 15.5/21.9/25.9 | 11.3/19.4/23.0 | 22.8 | 158 | 2.93 | 0; 105,174 | 0.1; 1 | 1.0 | 19; 20 |
| | New | 40,016 | 15.7/22.0/25.3 | 11.8/20.1/23.2 | 23.4 | 165 | 2.89 | 0; 97,564 | 0.1; 0 | 1.0 | 17; 25 |
| | New | 40,024 | 15.7/21.6/24.8 | 11.6/19.7/23.2 | 23.8 | 160 | 2.93 | 0; 120,092 | 0.1; 0 | 1.0 | 20; 20 |
| The same, local, 80,000/s, 10 + 8 | Old | 38,486 | 20.8/U/U | U/U/U | - | 98.9 | 1.09 | 333,588; 513,536 | 0.0; 0 | 2.3 | - |
| | New | 80,070 | 13.3/40.8/53.1 | 16.5/38.4/56.1 | - | 89.0 | 1.02 | 0; 191,633 | 4.2; 14 | 2.2 | 19; 19 |
| | New | 80,072 | 7.3/24.3/31.5 | 13.4/26.5/34.4 | - | 88.4 | 1.14 | 0; 144,472 | 0.1; 0 | 1.4 | 22; 22 |
| | New | 80,088 | 6.6/28.3/53.9 | 12.9/24.8/32.5 | - | 84.9 | 1.18 | 0; 148,901 | 0.0; 0 | 1.3 | 14; 22 |
| `rewards.toml`, 300,000 keys, 20,000/s, 10 + 8 | Old | 19,983 | 14.0/23.6/29.6 | 4.6/14.7/21.4 | - | 144 | 2.18 | 0; 0 | 0.0; 0 | 0.7 | - |
| | Old | 19,985 | 14.0/24.1/30.0 | 4.6/16.4/22.8 | - | 143 | 2.18 | 0; 0 | 0.0; 0 | 0.7 | - |
| | Old | 19,985 | 14.4/26.6/32.3 | 5.0/18.1/25.2 | - | 156 | 2.13 | 0; 0 | 0.1; 0 | 0.7 | - |
| | New | 19,981 | 14.5/19.4/21.5 | 4.5/8.8/11.4 | - | 199 | 2.81 | 0; 0 | 0.1; 1 | 0.7 | 13; 17 |
| | New | 19,980 | 14.6/19.5/22.0 | 4.5/8.5/11.2 | - | 200 | 2.84 | 0; 0 | 0.1; 0 | 0.7 | 13; 23 |
| | New | 19,986 | 14.0/18.6/21.0 | 4.4/8.3/10.6 | - | 200 | 2.91 | 0; 0 | 0.0; 0 | 0.7 | 15; 24 |
| The same, all 3,000,000 keys, 10 + 20 | New | 20,006 | 18.7/50.4/72.1 | 5.9/15.6/23.3 | - | 234 | 2.67 | 0; 0 | 0.2; 1 | 0.7 | 22; 25 |
| `guilds.toml`, 12,000/s, 8 + 12 | Old | 12,017 | 14.6/20.3/24.0 | 5.2/10.5/14.2 | - | 436 | 5.99 | 0; 0 | 0.3; 1 | 1.4 | - |
| | Old | 12,018 | 14.7/21.8/38.0 | 5.2/12.3/28.2 | - | 439 | 6.04 | 0; 0 | 0.1; 0 | 2.0 | - |
| | New | 12,017 | 14.8/21.2/24.9 | 4.9/11.3/14.6 | 25.6 | 573 | 7.10 | 0; 0 | 12.9; 20 | 1.7 | 21; 21 |
| | New | 12,017 | 13.5/18.9/21.9 | 4.0/8.4/12.5 | 24.0 | 501 | 7.46 | 0; 0 | 0.1; 0 | 0.8 | 18; 18 |
| | New | 12,017 | 13.8/24.0/28.0 | 4.3/15.1/19.6 | 24.5 | 520 | 7.42 | 0; 0 | 0.1; 0 | 7.9 | 21; 21 |
| `presence.toml`, 20,000 and then 32,000/s, 8 + 12 | Old | 25,766 | 16.7/23.2/27.2 | 5.8/18.1/22.2 | - | 266 | 3.32 | 0; 0 | 0.1; 1 | 1.2 | - |
| | Old | 25,771 | 16.8/23.4/27.3 | 5.9/18.0/21.6 | - | 267 | 3.31 | 0; 0 | 0.1; 0 | 1.0 | - |
| | New | 25,774 | 16.0/24.8/29.9 | 5.1/17.3/21.3 | - | 300 | 3.93 | 0; 0 | 0.1; 0 | 6.7 | 13; 21 |
| | New | 25,774 | 15.8/20.9/23.7 | 5.0/16.7/19.5 | - | 288 | 3.94 | 0; 0 | 0.1; 0 | 1.7 | 13; 17 |
| | New | 25,774 | 16.2/24.5/28.5 | 5.2/17.4/22.2 | - | 303 | 3.96 | 0; 0 | 0.3; 3 | 6.1 | 13; 20 |
| Host-27, `arcade.toml`, 100,000/s, 8 + 12 | Old | 100,033 | 26.0/60.3/96.7 | 11.8/42.3/82.1 | - | 192 | 2.04 | 0; 0 | 1.7; 40 | 20.3 | - |
| | Old | 99,983 | 28.5/66.9/93.2 | 9.2/20.0/26.7 | - | 159 | 2.09 | 0; 0 | 10.9; 79 | 4.7 | - |
| | Old | 99,961 | 25.7/429/567 | 8.0/19.3/55.3 | - | 158 | 2.21 | 0; 0 | 6.2; 27 | 4.6 | - |
| | New | 99,072 | 28.0/168/244 | 12.8/124/197 | 267 | 175 | 1.97 | 0; 4,760 | 40.5; 270 | 51.2 | 143; 1617 |
| | New | 100,373 | 28.7/88.8/132 | 10.3/23.7/32.8 | 305 | 169 | 2.00 | 0; 7,112 | 15.4; 46 | 6.9 | 176; 883 |
| | New | 100,010 | 22.2/46.8/74.3 | 8.1/26.5/61.5 | 240 | 180 | 2.22 | 0; 0 | 3.4; 9 | 11.2 | 141; 225 |
| Host-27, `subscribers.toml`, 30,000/s, 8 + 10 | Old | 18,800 | 487/U/U | 321/U/U | - | 933 | 3.57 | 98,483; 43,284 | 70.0; 151 | 574 | - |
| | Old | 21,349 | 86.0/U/U | 53.7/U/U | - | 897 | 4.31 | 85,482; 51,699 | 38.0; 76 | 53.3 | - |
| | Old | 23,436 | 41.9/U/U | 22.4/174/210 | - | 851 | 5.66 | 65,739; 46,594 | 0.6; 1 | 15.8 | - |
| | New | 30,066 | 115/374/449 | 72.0/579/1031 | 2091 | 510 | 4.65 | 0; 1,612 | 86.9; 198 | 77.6 | 19; 65 |
| | New | 30,118 | 31.7/74.2/97.5 | 15.0/48.3/74.7 | 215 | 599 | 7.05 | 0; 0 | 3.0; 6 | 12.8 | 14; 30 |
| | New | 30,143 | 27.6/56.8/79.2 | 11.8/32.9/57.0 | 253 | 599 | 7.36 | 0; 147 | 4.1; 6 | 7.4 | 12; 29 |
| The same with `subscriber_count = 0` | New | 30,109 | 17.0/25.2/34.7 | 5.1/10.7/15.0 | - | 372 | 4.22 | 0; 0 | 0.5; 1 | 1.0 | 13; 21 |

- The old version ran once where it is overloaded by `title.toml`, and a time limit cut its third run of three workloads.
- In `subscribers.toml`, 390, 251 and 131 of the old version's 1,500 subscribers lagged, and 324, 0 and 0 of the new one's. The commit p99 is at best 2.3 times that without subscribers (target 1.25).
- At the median, CPU rose by 7% for `arcade.toml` and 10% on Host-27, 13% for `presence.toml`, 19% for `guilds.toml`, 36% for `title.toml` at 12,000/s and 39% for `rewards.toml`.
- Of the two slow new runs of `arcade.toml`, the first had a send delay of 29 ms, and the second a sync of 125 ms on the disk that all nodes share. On Host-27 the longest sync was 225 to 1,617 ms, and
  two new runs left requests of the warm-up unanswered, which no old run did. The old version does not report its syncs.
- **`title.toml` starts at its full rate, and then loses requests in the warm-up:** about 2.5 to 3 s of load at 40,000/s, and 2 s at 80,000/s.
- Not run: `title.toml` at 177,000/s, a rolling upgrade, 30 minutes without an election, and the profile-guided build.

## Faults

One run of `cb015e0d` on Pinned-18 at 22,505/s, with 1.8 s of steal time and no unanswered request: `scripts/measure-faults.py PROGRAM --warmup-s 15 --fault-s 5 --recovery-s 8 --faults ...`.
The figures are the per-second p99 of the hot database's remote commits. A detour adds 150 ms.

| Fault | p99.9 at the start | First 3 seconds | Later: median | Worst | Slowest local commit | Elections and transfers |
|---|---|---|---|---|---|---|
| none | 36 | 21, 23, 23 | 23 | 24 | 22 | 1 |
| ingress-pauses | 27 | 23, 26, 24 | 22 | 22 | 21 | 1 |
| ingress-sends-late | 276 | 135, 22, 22 | 22 | 23 | 25 | 0 |
| cut-to-home | 655 | 594, 174, 174 | 173 | 173 | 24 | 0 |
| cut-both-ways | 598 | 561, 174, 174 | 175 | 176 | 29 | 0 |
| gateway-pauses | 99 | 24, 21, 21 | 22 | 23 | 23 | 1 |
| gateway-sends-late | 84 | 79, 22, 26 | 22 | 23 | 26 | 0 |
| leader-pauses | 123 | 120, 25, 83 | 23 | 23 | 121 | 3 |
| leader-sends-late | 293 | 279, 24, 22 | 23 | 23 | 205 | 2 |
| leader-stopped | 203 | 108, 22, 28 | 21 | 22 | 184 | 3 |
| zone-stopped | 228 | 112, 34, 23 | 32 | 41 | 180 | 2 |
| leader-killed | 71 | 23, 23, 23 | 22 | 22 | 53 | 2 |

Only the stopped zone misses a target: its later seconds are up to 41 ms, against 29. The paused ingress shows no effect even at its start, so it may have carried none of this database's requests.

## Before the last tuning: `5f0a32d9`

These runs came an hour earlier, on another VM of the same kind. The scripts were those of `b8632d4d`. Each row is one run, and its steal time includes the preload.

### One region, 12 cores, no added disk delay

Three nodes had 4 cores each, and latencies are those of local clients. `LOCAL` stands for `--regions 1 --nodes-per-region 3 --cores-per-node 4 --fsync-delay-ms 0`.

| Workload, warm-up + measured s | Completed per s | Commit | Read | CPU, µs | Unanswered | Steal, s |
|---|---|---|---|---|---|---|
| `hot-document.toml`, 100,000/s, 2 + 10 | 99,936 | 4.8/12.0/16.5 | 4.8/12.0/16.6 | 53 | 0 | 1 |
| | 99,984 | 4.1/11.8/15.9 | 4.1/11.9/16.0 | 51 | 0 | 0 |
| | 100,014 | 4.1/10.6/15.2 | 4.2/10.7/15.4 | 51 | 0 | 0 |
| `leaderboard.toml`, 10,000,000 members, 100,000/s, 5 + 20 | **71,039** | U/U/U | 235/U/U | 133 | 576,191 | 3 |
| The same on Valkey, closed loop, 2 + 10 | 78,538 | 26.0/41.6 for all | | 22 | 0 | 0 |
| `purchase.toml`, 400,000/s, 3 + 10 | **310,399** | 59.4/U/U | | 24 | 903,387 | 1 |
| The same, 320,000/s, 10 + 300, on 12 shared cores | **245,377** | 87.0/U/U | | 28 | 22,364,434 | 12 |

```sh
scripts/measure-pinned.py PROGRAM $LOCAL --workload workloads/hot-document.toml --rate 100000 --set 'memory_mib = 4096'
sed 's/^key_count = .*/key_count = 10000000/' workloads/leaderboard.toml >large.toml
scripts/measure-pinned.py PROGRAM $LOCAL --workload large.toml --rate 100000 --set 'memory_mib = 16384'
scripts/compare-peers.sh --systems valkey --workloads leaderboard --key-count 10000000
scripts/measure-performance.sh PROGRAM sustained-purchase -- --rate 320000
```

- **The purchases for 5 minutes are worse than [before](earlier-performance.md#purchases-on-one-database),** when an earlier commit completed all of 320,000/s. The two did not alternate, so a regression is
  likely but not proven. No 30 s completed more than 275,000/s, and the first completed 218,000/s. There was no election. For 10 s, 300,000/s held in two of three runs below.
- The ranked set was overloaded from its warm-up on, and completed 60,000, 74,000, 73,000 and 77,000/s in successive 5 s. No lower rate was tried, so the rate that holds a p99 of 40 ms is unknown.

### Other databases

`scripts/compare-peers.sh --workloads purchase,hot-counter,title`, by [its method](peer-comparison.md). Cells are completed per s; p50/p99 in ms; CPU in µs. Passes 2 and 3 had 96 and 141 s of steal
time in 150 s. Pass 1 had 84 s in the 261 s of the first two workloads, and 38 s in the 108 s of `title`. **So the host was contended in all three.**

| Workload | System | Pass 1 | Pass 2 | Pass 3 |
|---|---|---|---|---|
| `purchase` | Kuroshio, 200,000/s | 199,821; 4.5/11.3; 39 | | |
| | Kuroshio, 300,000/s | 299,822; 10.3/24.0; 32 | 299,431; 14.4/29.2; 32 | 242,882; 85.7/U; 28 |
| | Valkey | 85,008; 23.7/38.8; 22 | 62,998; 32.9/51.6; 28 | 50,506; 37.8/62.8; 31 |
| | PostgreSQL | 7,904; 1.8/400; 824 | | |
| | etcd, version as counter | 11,090; 171/290; 799 | | |
| | etcd, compare-and-swap | 2,198; 6.7/596; 3,991 | | |
| `hot-counter` | Kuroshio, 500,000/s | 450,189; 75.3/U; 13 | 399,137; 253/U; 16 | 492,851; 37.4/U; 16 |
| | Valkey | 218,547; 9.3/14.3; 7.6 | 215,818; 9.5/14.4; 8.0 | 208,922; 9.8/14.9; 8.1 |
| | PostgreSQL | 1,159; 0.8/1.2; 786 | | |
| | etcd, version as counter | 22,877; 89.8/106; 364 | | |
| | etcd, compare-and-swap | 856; 1.1/1.9; 2,645 | | |
| `title` | Kuroshio, 80,000/s | 80,560; 7.4/20.5; 100 | 81,675; 10.1/107; 102 | 80,149; 7.5/13.8; 102 |
| | Its read p99 | 34.2 | 163 | 21.8 |
| | Kuroshio, 140,000/s | 139,937; 18.8/80.0; 73 | | |
| | Its read p99 | 187 | | |
| | Valkey | 91,261; 22.7/32.9; 15 | 100,083; 19.9/33.3; 13 | 96,877; 20.6/34.0; 14 |
| | PostgreSQL | 42,254; 1.4/13.2; 218 | | |
| | etcd, compare-and-swap | 13,740; 35.1/86.9; 602 | | |

Kuroshio left 491,455, 573,186 and 122,047 additions unanswered, 589,199 purchases in pass 3, and 4,803 transactions of `title` at 140,000/s.

### Cold rows, and 270 nodes

| Set-up | Completed per s | Commit | Read | CPU, µs | Unanswered | Steal, s | Send delay, ms |
|---|---|---|---|---|---|---|---|
| `rewards.toml` on Pinned-18, rows of 40 times the cache | 6,071 | 180/U/U | 6.2/202/337 | 642 | **386,378** | 3 | 0.8 |
| `uniform.toml` on 270 nodes, 3,000/s, 10 + 15 | 3,006 | 123/**666**/796 | 106/596/689 | 7,368 | 0 | 66 | 406 |
| The same, 10,000/s | 9,431 | 692/**2,041**/2,308 | 594/1,976/2,198 | 2,204 | 42 | 106 | 1,636 |

```sh
sed 's/^key_count = .*/key_count = 8000000/' workloads/rewards.toml >large.toml
printf '[[phase]]\nstart_s = %s\nrate_multiplier = %s\n' 160 2.0 180 3.334 >>large.toml
scripts/measure-pinned.py PROGRAM --workload large.toml --rate 6000 --warmup-s 20 --duration-s 200 --cold --set 'memory_mib = 512'
scripts/measure-pinned.py PROGRAM --workload workloads/uniform.toml --rate 3000 --regions 9 --nodes-per-region 30 \
    --no-pinning --rtt-matrix regions.toml --set 'memory_mib = 512'
```

- The cold run offered 6,000/s for 160 s, and then 12,000 and 20,000/s for 20 s each. In successive 20 s, the median per-second p99 was U, 55, 168, U, U, U, 53, 161, U and U,
  and it completed 5,000 to 6,000/s, then 7,000 and 9,000/s. So **even 6,000/s is refused**; [the cause](../decisions/cold-writes.md#rows-of-40-times-the-cache) is the leader's row lookups.
- The 270 nodes used 21 to 22 cores at both rates, and the host withheld 2 to 4 more. The load generator was starved too, so most of the latency is its send delay. The release
  once had a p99 of 44 ms at 3,000/s, with 20 cores; it did not run here.

### The baseline, `bf94584`

| Set-up | Commit | Read | CPU, µs | Packets | Steal, s | Send delay, ms |
|---|---|---|---|---|---|---|
| `arcade.toml`, 22,500/s, 10 + 12 | 13.7/20.7/25.8 | 3.4/9.8/15.7 | 507 | 9.21 | 13 | 1.0 |
| `title.toml`, 8,000/s, 8 + 10 | 12.9/19.3/22.9 | 3.5/10.8/14.6 | 426 | 6.56 | 0 | 1.3 |
| `arcade.toml` on Host-27, 100,000/s, 8 + 12 | 42.4/738/837 | 19.8/132/178 | 203 | 2.84 | 73 | 85.2 |

None left a request unanswered. At these rates, the baseline's latency on Pinned-18 is as low as today's, for more CPU time and over twice the packets.
