# Expressions in bundles, and delayed entries

A bundle could not use a stored value. An auction's bid must refund the previous bidder, whose key is in the lot, so it needed `transact`.
That starves exactly the remote client: against a bidder in the home region, every remote bid failed after 15 s.

All tests here are model-run, on one machine that other work shared.

## The language

Times are ranges of 3 runs of `r.price < 120 && time_ms < r.ends_at_ms` in a prototype, from the stored text of the row.

| | `cel` 0.16.1 | `datalogic-rs` 5.4.0 | `zen-expression` 2.1.6 | **A subset of CEL, with our evaluator** |
|---|---|---|---|---|
| Parse, µs | 16 to 21 | 2.5 to 2.9 | 1.0 to 1.3 | 1.2 to 1.6 |
| Evaluate on 62 B, µs | 2.4 to 3.0 | 0.3 | 0.7 to 0.9 | 0.2 to 0.3 |
| Evaluate on 1 KB, µs | 41 to 44 | 2.4 to 2.8 | 7 to 11 | 1.4 to 1.8 |
| `i64::MAX + 1` | Error | Float | Widens | Error |
| Copy 33 digits | Rounds | Rounds | Rounds | Exact |
| Misspelled field | Error | False | Error | Error |
| Nesting to 100,000 | Refused | Refused | Stack overflow | Refused |

The gateway parses with `cel`, which is pinned: it had eight releases in seven months. Its interpreter does not suit the leader, because it converts whole rows, orders maps at random and has no
budget. It serves as the checker's independent evaluator instead. Despite its depth limit, the parser overflows a 2 MiB stack on 5,000 chained conditionals, so the length of the source is tested first.

## Choices

| Question | Choice | Reason |
|---|---|---|
| Where an expression is written | Fields of its own | An inline `{"expression": ...}` would execute a user's document of that shape |
| What it sees | The state before the bundle | The bundle is then lowered once to plain mutations, and no operation changes |
| What a retry's hash covers | The source | An upgrade of the parser cannot break a retry, and the SDKs need no parser |
| The compiled form | Flat code that is decoded as it runs | The leader allocates no tree |
| The lowered bundle | One replacement per computed mutation | Literal mutations are not copied. Result keys and the margin of the quota need the lowered form |
| The result of `return` | An ordinary value. Its result key lists all named rows | An erasure of any of them removes it |
| Cold computed keys | Predicted once per batch, and before the stamp in a partitioned database | In the prototype, 200,000 updates of an index took 200,000 batches without a prediction, and 1,866 with it. A prediction only selects rows to fetch |
| A delayed entry | A lease that ends when it is due | `claim`, erasures and backups need no change |
| A waiting worker | A loop in the SDKs: a read, and a poll of the feed | A `wait_ms` on `claim` would park writes in the leader. It was not built |
| The cause of a failed patch | A field of the rejection, stored in the place of its mutation's index | A second reason would silently escape code that matches `PatchFailed` |

## Results

Each bidder has its own client, and raises the price by 10. The cluster has 3 regions of 3 nodes, 150 ms apart, with 8 ms per fsync: a debug build on 3 cores.
The cells are the range of the median over 3 alternating runs. Gold was conserved in all.

| Remote bidders | `transact`: trips | Time, ms | Expressions: trips | Time, ms |
|---|---|---|---|---|
| 1 | 2 | 319 to 323 | 1 | 163 to 165 |
| 4 | 4 | 655 to 665 | 1 | 166 to 168 |
| 16 | 9 to 10 | 2,807 to 3,448 | 1 | 171 to 178 |
| 50 | 13 | 6,637 to 7,248 | 1 | 185 to 191; the slowest 204 |
| 1 or 4, and a home bidder every 100 ms | 21; **all failed** | 14,558 to 15,822 | 1; none failed | 162 to 167 |

The leader's loop, in µs per bid among 100,000 players (`cargo bench -p kuroshio-pipeline --bench leader_loop`, one thread, 3 alternating runs). The target was at most 2.5 times the literal bid.

| | Literal | Expressions | Ratio |
|---|---|---|---|
| Rows in the cache | 3.07, 2.99, 3.06 | 6.64, 6.46, 6.59 | 2.2 |
| No cache | 3.24, 3.37, 3.51 | 6.81, 6.90, 6.08 | 1.7 to 2.1 |

## Tests

Property tests feed the compiler arbitrary text, feed the evaluator arbitrary code, and compare it with the interpreter of `cel`. One in 6 generated bundles has expressions, in the pipeline's oracle, the simulator and `verify`.

| Planted bug | First seed that found it |
|---|---|
| Expressions see their bundle's writes | 3 |
| Result keys come from the bundle before its lowering | 17 |
| The evaluation trusts the prediction | 265 |
| A delay starts at the commit time although the clocks disagree | 34 |

What failed on the way:

- The oracle's first mismatch was the checker's: `cel` orders bytes, which the subset does not. The checker now passes them as opaque values.
- The second preload of a request began outside a turn, and panicked. The request now returns to the queue between its two preloads.

## What remains

- The ranges of a `pop` or `claim` with a computed prefix are not prefetched, so each cold queue ends a batch once.
- The key that a `push` returns is never erased, even if its prefix was computed from a stored value.
- A waiting worker watches one queue, and a push wakes all of its workers. Nothing lists the databases that have due work.
- `transact` takes no expressions, delays or absolute expiries.
