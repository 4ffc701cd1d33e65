# Leads on expressions and partitions

A model-run test of the release build of about `75e68334`, by a tester who wrote neither mechanism. It found no loss, wrong answer or crash, and one [timeout](fixed/long-rank-list-times-out-in-partitions.md).

## Open

| Lead | Reproduction |
|---|---|
| The tag `cel` accepts an unsafe integer, which a literal amount refuses. So a rounded 64-bit id or amount passes | ``returnValue({ int: cel`${2 ** 60}` })`` returns `1152921504606847000n`, not 2^60. `addToCounter(key, 2 ** 60)` throws |
| An unused `let` that exceeds the 8 MiB fails the next expression, and the reply names that one. The manual says that its error counts only where it is used | Define `v0` as `'ab'`, and each of 249 further names as its predecessor joined with itself. A `return` of `1` gets `too_large` |
| Each use of a row costs its whole size, as documented, so few reads of one field reach the limit | With a document of 250 KB, 30 checks `a.n == 1` commit, and 34 get `too_large` |
| A stored value that became a part of a pushed key outlasts its erasure, as documented | Push with `"key_suffix": "[a]"` under a string id, erase the row `a` and the queue, and look up the id |
| The parser removes paired operators before any test of types | `!!5` returns 5, and `--'a'` returns `"a"` |
| Some refusals of valid CEL do not name their cause | 1,024 `[` get `expected ']'`, not the limit of the depth. `-0x8000000000000000` gets `invalid int literal` |
| Numbers that are stored exactly cannot always be ordered. The manual says that decimals compare exactly | With the parameter `1e400`, `a > 1` gets `overflow` |
| From the code, not measured: other tasks that start again after each round are also limited to 31 keys per round once a database has one value of 256 KiB | `plan_fetches` in `fetched_base.rs`. Time a bundle of 1,000 scores on a leader without cached rows, which delays all later bundles |

## What held

| Test | Result |
|---|---|
| The same random requests to an ordinary database and to one with `max_local_database_mib = 0`: scans in both directions, counts, range tokens, pops, claims, delays, TTLs, ranked sets, purges, erasures, expressions, eventual reads, and retries, lookups and cancellations of string ids. Keys had up to 1,900 bytes | 21,900 steps in 10 databases. 17,200 of them ran during kills, pauses, an emptied disk, a kill of a whole region and two moves between regions. The folded feed equaled the rows, without gaps |
| The only difference: one bundle at the edge of `max_size_bytes` | The sizes differed by about one byte per string id, in either direction, and were equal in two other clusters. The probable cause is the encoded length of the versionstamp's suffix: it was `fcd1` and `2a21` |
| 13 concurrent clients in each of two databases with up to 348 partitions, under the same faults | 21,558 bids conserved gold, and 19,966 updates kept an index and a ranked set exact, in all 1,779 strong and eventual snapshots. None of 4,994 delayed entries was lost, early or acknowledged twice |
| `max_local_database_mib = 1`, with 23 MB in 51 partitions: values of 256 KiB, an outcome of 6.8 MB and its erasure, 100 counts in a read, a `delete_range` of 10,000 keys, and a purge of about 15,000 | Equal replies and sizes. The rows were unchanged after a restart without the setting |
| 320 outcomes with returns, skips, failed expressions and failed patches, after erasures of named rows and computed keys | A move kept all. A fresh and an extended backup restored equal rows, and the 160 of string ids. The UUIDv7s differed, and the sampled ones got `request_id_expired`, as documented. A deleted and recreated name was empty |
| Computed keys and copies at a full quota, and computed keys inside a ranked set | `quota_exceeded` and `type_mismatch`, with and without partitions |
| About 130 edge cases: the bounds of 64 bits, number spellings, escapes, chains of 1,024 bytes, a depth of 1,680 through `let`, and the extremes of `delay_ms` and `expires_at_ms` | Exact results or refusals, each within 50 ms |
| TypeScript: text and documents as parameters, and `claimWhenDue` behind a later push | Nothing was executed, and no entry was early |

## Not tested

gRPC, the Rust SDK, Deno KV, `survive = "region"`, full disks, a partition whose replicas are all unavailable while its owner runs, the removal of a deleted database's partitions, and databases above 25 MB.
