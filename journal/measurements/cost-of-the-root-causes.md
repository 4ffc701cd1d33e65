# The cost of the root-cause fixes

`ed986dc6` uses a median of 296 µs of server CPU per transaction, against 282 µs for `08ba9a9b`: 5% more, with overlapping ranges.
It sends 3% more packets and 6% more bytes, and neither range overlaps. The runs show no change of latency. None had a violation or an unknown outcome.

Between the two commits are token fences, incarnations, feed positions, remote watermarks, the node clock, the path table, the disk budget and the game operations.
The measurement does not attribute the cost to any one of them.

## Method

The runs were model-run, on an otherwise idle virtual machine with 32 AMD EPYC cores, 128 GiB and Linux 6.18. Its host had other tenants.
Each commit ran its own script and load generator three times, alternating with the other, on a new cluster each time. No run was discarded.

```sh
scripts/install-build-tools.sh && cargo build --release --locked -p kuroshio
scripts/measure-pinned.py target/release/kuroshio
```

This is Pinned-18: 3 regions of 6 one-core nodes, with a 150 ms RTT, 1% loss and an 8 ms fsync. The load is `arcade.toml` at 22,500/s, measured for 20 s after 10 s.

## Runs

The runs are in order of execution. Latencies are p50/p99/p99.9 in ms; remote ones exclude the RTT.

| Run | Commit | Completed/s | Remote commit | Remote read | Local commit | Send delay p99, ms | Steal, s |
|---|---|---|---|---|---|---|---|
| 1 | `08ba9a9b` | 22,461 | 17.8/854.0/953.3 | 6.4/20.1/159.7 | 16.0/856.6/959.5 | 4.3 | 0.1 |
| 2 | `ed986dc6` | 22,465 | 16.9/24.6/30.4 | 6.5/12.4/19.1 | 15.1/22.2/26.9 | 1.4 | 1.4 |
| 3 | `08ba9a9b` | 22,462 | 16.7/23.3/28.9 | 6.5/12.3/16.8 | 14.9/20.5/25.0 | 1.4 | 2.8 |
| 4 | `ed986dc6` | 22,466 | 16.7/23.9/28.1 | 6.6/12.4/16.9 | 14.9/21.2/24.7 | 1.2 | 2.8 |
| 5 | `08ba9a9b` | 22,462 | 16.6/27.7/34.4 | 6.6/17.8/23.8 | 14.8/26.8/33.7 | 8.8 | 0.2 |
| 6 | `ed986dc6` | 22,463 | 16.6/23.1/27.4 | 6.5/12.2/16.4 | 14.8/20.1/22.9 | 1.0 | 1.2 |

Per transaction:

| Run | Commit | Server CPU, µs | Wake-ups | Bytes | Packets | WAN | Peer data | Peer ACK | Client data | Client ACK |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `08ba9a9b` | 254 | 1.89 | 1,992 | 3.55 | 0.77 | 1.45 | 0.24 | 0.91 | 0.18 |
| 2 | `ed986dc6` | 291 | 2.05 | 2,086 | 3.83 | 0.80 | 1.40 | 0.22 | 1.00 | 0.41 |
| 3 | `08ba9a9b` | 294 | 2.23 | 1,971 | 3.59 | 0.76 | 1.44 | 0.21 | 1.00 | 0.18 |
| 4 | `ed986dc6` | 296 | 2.21 | 2,068 | 3.66 | 0.81 | 1.45 | 0.22 | 1.00 | 0.18 |
| 5 | `08ba9a9b` | 282 | 2.29 | 1,975 | 3.55 | 0.77 | 1.38 | 0.21 | 1.01 | 0.18 |
| 6 | `ed986dc6` | 300 | 2.24 | 2,103 | 3.67 | 0.82 | 1.43 | 0.23 | 1.01 | 0.19 |

## Limits

- CPU rose by 15%, 1% and 6% in the three pairs. The medians differ by 14 µs, and the runs of `08ba9a9b` span 40 µs, so three runs do not establish the 5%.
- The median p99s of `ed986dc6` are lower, but that is no gain. Run 1 had a commit p99 of 854 ms, whose cause is unknown, and the load generator sent late in runs 1 and 5.
  Runs 3 and 4 had equal steal, and their commit p99s differ by 0.6 ms.
- The cause of the 0.41 client ACKs of run 2 is unknown.
- **One run of `leaderboard.toml` on `ed986dc6` printed no result before a timeout of 100 s.** Its flags were `--rate 10000 --warmup-s 5 --duration-s 10`.
  The workload first loads a million members into one ranked set. The phase that the run had reached was not recorded, so a slow preload and a hang are both possible.
- `hot-document.toml` and `scripts/measure-faults.py` were not run.

## The preload of the ranked set

It is slow, and does not hang. In one run of a release build of `23c20f34` on a busy host, 9 nodes loaded the million members of `leaderboard.toml`
in about 90 s. The workload then completed 2,030 of 2,031 transactions/s without a violation, at a commit p99 of RTT + 30 ms and 1,600 µs of CPU each.
