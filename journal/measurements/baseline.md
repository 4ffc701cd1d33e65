# The baseline

The tag `baseline` is commit `bf945840ae9a2a5a59bc3182ef685fba5e3d26f7`: the first with the whole data path, the SDK,
the load generator and `kuroshio dev`. `docs/performance.md` compares the current version with it on a quiet machine.

The runs below were made when it was tagged, one each, on a 32-core AMD EPYC VM that was also compiling (load average
40 to 150), with an 8 ms disk and no loss. Every run had no violation and no unknown outcome. Latency is remote commit
latency minus the RTT.

| Run | Completed/s | p50, ms | p99, ms | Server CPU, µs |
|---|---|---|---|---|
| `arcade.toml`, 9 regions, 60,000 databases, 15 s (a few commits earlier) | 49,883 | 16.7 | 36.3 | 384 |
| The same on the tag, at load average above 80, 14 s | 49,900 | 41.2 | 171.5 | 292 |
| The same, a leader killed and restarted; ready 1.4 s later | 49,847 | 42.3 | 162.7 | 282 |
| `hot-counter.toml`, 3 regions, 14 s | 29,922 | 12.8 | 18.9 | 104 |
| The same, `tuning.speculation = false` | 29,911 | 18.0 | 25.0 | 74 |
| The same with speculation, the leader killed; 103 ms without a commit, ready 1.1 s after its restart | 29,911 | 14.6 | 155.8 | 90 |

Creating the 60,000 databases took 10 s.

## Speculation

We expected the hot counter to collapse without speculation, to one add per fsync. It does not: a batch of any size
waits for its predecessor, so this is plain group commit, and it holds 30,000/s. Speculation takes 5 to 6 ms off both
percentiles, the wait for the previous batch, and costs 30 µs per add at this rate, because its batches are smaller.

## A wrong reading

The first arcade runs had a median of 110 to 330 ms. We blamed the compilers. The cause was the load generator: it
used one thread per 65,000 transactions/s, and arcade costs it 21 to 38 µs each. Its p99 send delay, which it
prints, was 60 to 920 ms. It now starts a thread per 25,000.

## The full minute on an idle machine

`arcade.toml` at `--rate 50000` without loss, with 60,000 databases, 10 s of warm-up and 60 s, once: 49,964/s completed, with
**p50 18.6 ms**, p99 128 ms, 397 µs of server CPU, no violation, **no unknown outcome** and no election. The hypervisor withheld
114 vCPU-seconds during the run.
