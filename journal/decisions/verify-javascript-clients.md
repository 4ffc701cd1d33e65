# Recording JavaScript clients under faults

## Problem

No recorded run included a stock Deno KV client or the TypeScript SDK. Two wrong results passed their scripted tests: Deno showed the
unchanged key of a watch as deleted, and `transact` ignored a counter's bounds. In both cases every message on the wire was valid.

The checker verified the sequence numbers that answers name. A stock client shows none for a read, a frame or `ok: false`, and the
outcome of a write without an id cannot be looked up.

## Options

| Option | Assessment |
|---|---|
| Send KV Connect requests from Rust | Not built. It omits the libraries' re-sends and decoding, so it misses both defects |
| Separate databases with invariants, such as a sum | The scripted tests do this. It cannot judge a read or a frame |
| A general search for a linearization | Not built. It is exponential in the concurrency, and needs a second model |
| **Real processes, and the existing replay** | The feed fixes the order of writes. A write without an outcome joins the existing matching. A read gets the lowest number that agrees with it and follows its predecessors, which needs no backtracking |

Times are taken in the Rust process, around the pipe. That widens each interval, so it can hide a violation but cannot invent one.

## Can it fail?

One run each, with faults. The first three defects were real, and the others were planted.

| Defect | Result |
|---|---|
| Deno shows an unchanged watched key as absent | `WrongRead` in 10 databases, after the first round of 7 s |
| A frame shows an expired key beside a later write | `WrongRead` in 3 databases, after the first round |
| `transact` ignores bounds | `WrongOutcome`, after the first round |
| `$request_id` is ignored | `UnstableOutcome` after 10 s |
| Strong KV Connect reads are eventual | `WrongRead` after 13 s |
| A write commits before the PING; one region, 8 ms fsync | **Not found** in 40 s with 5 kills. An estimated 0.15 such writes were in flight per node |
| The same, with a 100 ms fsync, or with 3 regions | `UnexplainedEffect` after 26 s in both. The test suite therefore uses the slow disk |

## Findings in the libraries

- `@deno/kv` 0.14.2 reads a watch in a promise that nothing awaits. When its node was killed, Node.js exited, although the
  application's loop was inside `try`. With `raw: true` the loop gets the error, but a run still had an unhandled rejection, which
  the source attributes to `close`.
- The workload's `v8` values were arbitrary bytes, which a stock client cannot decode. They are now serialized strings.

## Runs

One run each, with all three libraries, on a 32-core VM that ran other work. None found a violation. Answered calls are those that name
a sequence number, and include one per event of the SDK's subscribers.

| Code | Cluster and load | Faults | Answered calls | JavaScript calls (unknown) | Watch frames |
|---|---|---|---|---|---|
| `50abfae` | 3 regions, 1% loss, 5,000/s for 240 s | 36 of 15 kinds | 1,339,076 | 180,280 (49,598) | 43,281 |
| `50abfae` | 1 region, 100 ms fsync, 3,000/s for 240 s | 48 of 6 kinds | 947,214 | 130,993 (34,118) | 25,563 |
| `cb63184` | 3 regions, 1% loss, 3,000/s for 150 s | 25 of 15 kinds | 677,596 | 83,097 (3,992) | 35,562 |

In the first two runs, 49% and 41% of the calls of `@deno/kv` were unknown, and in the third 8%. The cause was not established,
because exceptions were logged only in the third.

## Rules and parameters at `230ec7ec`

Each of these flags adds a process with an unmodified client library. The last two need `node` on the `PATH`.

```sh
scripts/install-test-tools.sh && (cd sdk/typescript && npm ci && npm run build)
kuroshio verify --deno .test-tools/node_modules/deno/deno \
  --deno-kv-package .test-tools/node_modules/@deno/kv --typescript-sdk sdk/typescript
```

Each process makes one call in 12, on the same keys as the native clients, which also retry, look up and cancel its request ids.
On each database, a stock client watches four keys and the SDK follows the feed. Databases with a 5 s feed or a reused name are
left out. The history holds what the application passed to the library and got back, and the report counts the results of each
library. A run fails if a process ends or commits nothing.

| Result | Requirement |
|---|---|
| A stock write with `ok: true` | The model commits it at its versionstamp, in real-time order, and it explains no other event |
| `ok: false` | It has no effect, and a check fails in a state that was current during the call |
| An exception, or no reply in 10 s | It explains at most one event, and no change if the exception [promises no effect](../../docs/guides/deno-kv.md) |
| A write with a `$request_id` | All results for the id agree, also with the outcome that the native API returns |
| `get`, `getMany`, `list`, `listEntries` | It equals one state. If it is strong, that state was current during the call, and is not older than an earlier read's |
| A watch frame | It equals one state, which is not older than the start of the watch or the previous frame |
| `transact` | The values that its last run read are those at its commit, or one current state if it wrote nothing. Other runs have no effect |
| The SDK's `commit`, `cancel`, `lookup`, `read` and `watchChanges` | Those of the native clients |

Where an answer names no sequence number, the checker assigns the lowest one that satisfies these rules. Stock writes use no
`expireIn`, `commitVersionstamp`, V8 value or sum of numbers, and no frame is required within any time.
