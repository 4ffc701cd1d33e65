# Feed relays and filters

Model-run with `scripts/measure-pinned.py`, for 12 s after 8 s of warm-up, on a 32-core AMD EPYC VM that ran nothing else. Each cell has three runs, and old and new alternated.
Commit latencies are minus the RTT, and feed delays minus half of it. New is `9051304e`, which also has other changes since `562d3b98`, so only the rows of one version isolate the subscribers.

| Set-up | Version | Subscribers | Unanswered | Lagging | Commit p99, ms | Feed p99, ms | Server cores | Steal, s |
|---|---|---|---|---|---|---|---|---|
| `title.toml`, 18 pinned nodes, 25,000/s | New | 0 | 0 | | 29, 28, 32 | | 4.7, 4.8, 5.0 | 0.1 |
| | New | 20 | 0 | 0 | 31, 31, 32 | 21, 21, 22 | 5.4, 5.2, 5.4 | 0.1 |
| `subscribers.toml`, 27 unpinned nodes, 30,000/s | New | 0 | 0 | | 26, 27, 30 | | 10.7, 10.9, 10.8 | 0.2, 0.4, 0.3 |
| | New | 300 | 0 | 0 | 48, 53, 52 | 653, 846, 1,245 | 14.9, 15.6, 14.7 | 0.2, 2.9, 0.1 |
| | New | 1,500 | 0 | 601, 589, 605 | 348, 130, 216 | Not delivered | 18.4, 19.4, 19.1 | 30, 4.5, 9.1 |
| | `562d3b98` | 1,500 | 51,245, 7,527, 2,862 | 569, 595, 590 | Unanswered | Not reported | 18.4, 19.3, 19.9 | 39, 11, 1.8 |

`subscribers.toml` misses its target: no transaction is unanswered any more, but 40% of the subscribers lag, which is the share of the busiest database. The benchmark's subscribers
poll separately, and so request about 12 million events, or 3 GB, per second by calculation. They do not use the SDK's shared streams.

## Windows of equal duration

This change followed those runs. One run of each, on 14 cores of a busy host that both overloaded, with 9 nodes, 300 subscribers and 30,000/s. The second build also has other changes.

| Version | Feed p50 / p99, ms | Server CPU per transaction, µs | Unanswered |
|---|---|---|---|
| `9051304e` | 480 / 4,084 | 295 | 59,323 |
| `726ea995` | 86 / 376 | 255 | 29,767 |

## Filters

500 event streams of one player each received 238.5 MB for 4,000 changes, and 0.81 MB with `omit_empty`.

## Cost for few subscribers

On `arcade.toml` with 66 subscribers, at 15,000/s on 12 nodes, each node submitted 120 more requests per second and sent 15% more bytes after the relays were added. The cause was not isolated from other changes.
