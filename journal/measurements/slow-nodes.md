# The p99 through slow nodes and cut links

Three alternating model-run measurements of a release build of `28c460f8`, on a 32-core AMD EPYC VM that ran nothing else. The baseline is the same
commit without speed rounds, liveness probes and the SDK's comparisons, so its clients do not avoid a hot leader either. The set-up is Pinned-18 with
`arcade.toml` at 22,500/s; its capacity was not measured again. No run had a violation, and no run with faults an unknown outcome.

```sh
scripts/measure-faults.py PROGRAM --warmup-s 15 --fault-s 5 --recovery-s 9 --faults ...
scripts/measure-pinned.py PROGRAM --warmup-s 8 --duration-s 8
```

Each figure is the p99 of the hot database's remote commits above the RTT, in ms. The runs had 2, 2 and 61 s of steal time, and the baseline's 17 s.
Faults lasted only 5 s, and those with one row ran once.

| Fault | Run | First 3 seconds | Worst of the next 2 | Slowest local commit |
|---|---|---|---|---|
| None | 1 | 25, 26, 32 | 27 | 29 |
| An ingress runs in alternate 100 ms | 1 | 119, 29, 26 | 25 | 30 |
| An ingress sends 60 ms late | 2 | 27, 23, 27 | 26 | 25 |
| A cut in both directions; the detour adds 150 | 2 | 852, 177, 176 | 176 | 25 |
| A cut toward the home region | 3 | 831, 177, 176 | 179 | 30 |
| A gateway runs in alternate 100 ms | Baseline | 142, 136, 133 | 132 | 25 |
| | 1 | 98, 26, 24 | 27 | 24 |
| | 2 | 106, 24, 22 | 25 | 25 |
| | 3 | 113, 26, 27 | 24 | 32 |
| A gateway sends 60 ms late | 1 | 77, 26, 26 | 30 | 26 |
| | 2 | 79, 25, 26 | 23 | 28 |
| | 3 | 78, 26, 23 | 29 | 33 |
| The leader runs in alternate 100 ms | Baseline | 129, 132, 127 | 129 | 133 |
| | 1 | 125, 78, 25 | 24 | 125 |
| | 2 | 122, 25, 109 | **88** | 120 |
| | 3 | 142, 34, 29 | 29 | 132 |
| The leader sends 60 ms late | 1 | 328, 24, 26 | 27 | 203 |
| | 2 | 285, 24, 29 | 27 | 204 |
| | 3 | 330, 27, 38 | **43** | 208 |
| The leader is paused | Baseline | 532, 29, 26 | 27 | 386 |
| | 1 | 197, 31, 37 | 27 | 186 |
| | 2 | 122, 26, 28 | 25 | 193 |
| | 3 | 179, 41, 32 | **61** | **212** |
| Its zone is paused | 3 | 467, 35, 29 | **44** | 189 |
| The leader is killed | 1 | 162, 36, 26 | 33 | **88** |
| | 2 | 44, 32, 23 | 24 | **63** |
| | 3 | 170, 40, 45 | **74** | **77** |

Bold figures miss a target: 25% above the p99 without a fault, 200 ms after a pause, or 60 ms after a kill. The slowest local commit includes
a commit's own 15 ms. The cause of the relapse in run 2 is unknown, because the logs were not kept; a client or a router may have returned to the paused node.

| Without a fault | Baseline | `28c460f8` |
|---|---|---|
| Server CPU per transaction, µs | 385, 352, 334 | 390, 355, 360 |
| Packets per transaction | 4.68, 4.75, 4.72 | 4.74, 4.80, 4.73 |
| Commit p50 | 16.2, 15.9, 15.7 | 16.5, 16.4, 16.6 |
| Commit p99 | 24.1, 23.9, 22.6 | 24.3, 33.2, 24.8 |

The median CPU time rose by 2.3%, which is within the baseline's range. No run lasted 30 minutes, so the absence of elections over that time is unproven.
The unknown outcomes of [two earlier runs](../decisions/path-table.md#measurements) with a debug build on a saturated host did not recur, and their cause remains unknown.
