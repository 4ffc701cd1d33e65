# The TypeScript SDK

Timings are from a shared 32-core virtual machine with a load average of 50 to 110; `docs/interface-performance.md` has the
method and the full tables.

## Transport

Edge runtimes have only `fetch`, without a bidirectional stream, so the SDK cannot use the Rust SDK's batching stream. It
speaks HTTP/JSON. Both senders below were built and timed on Node.js 20, in the same three runs:

| Sender | Remote commit p50 above the Rust SDK's | Local 100 B write | Local 100 B read |
|---|---|---|---|
| `fetch` | 1.68, 1.62, 1.75 ms | 2.9, 2.6, 3.4 ms | 2.0, 1.8, 2.4 ms |
| `node:http` (chosen on Node.js) | 0.77, 0.56, 0.68 ms | 1.5, 2.1, 1.2 ms | 0.7, 1.5, 0.7 ms |

`fetch` alone uses most of a 2 ms budget. Deno's `fetch` is as fast as `node:http`, so it stays the sender everywhere else.
`process.getBuiltinModule` loads the module without an import that a bundler would have to resolve.

The first remote runs had no warm-up, and gave 1.27 and 2.25 ms for `node:http` and 2.22 and 2.55 ms for `fetch`: 52 commits
are probably too few for V8 to compile the path. The timer now warms up first, and the page states the cold cost too.

One process reaches 4,700 to 6,200 commits/s, against 18,000 to 41,000 for the Rust SDK. [Batches](typescript-batching.md) came later.

## The worst gap: 10,000 feed subscribers

The feed uses long polls and not server-sent events, because a poll is an ordinary call with the same failover, and because
the consumer's pace bounds the memory. The first version gave each iterator its own poll. That was the wrong guess: the server
shares the work of those polls, but the client pays one HTTP request per subscriber and event.

| Version | Node.js | Deno | Rust SDK | Server-sent events |
|---|---|---|---|---|
| One poll per iterator | 3,013 ms (one sample) | No result before the run's timeout | 84 ms | 64 ms |
| Shared polls (chosen) | 59, 51, 51 ms | 37, 23, 36 ms | | |

Sharing only equal prefixes would have passed this benchmark and missed the real case, which is one prefix per player. So an
iterator whose prefix is not covered starts a poll of the common prefix, and each filters locally. The polls per position are
bounded by the depth of the first prefix. The cost is that unrelated prefixes can widen a poll to the whole database, and that
filtering takes time in proportion to iterators times changes; neither was timed. The abort listener also moved from each poll
to each iterator in the same change, so its share of the gain is not known.

## 64-bit integers

Counters and sequence numbers are always bigints, so their type does not depend on their size. The server also keeps every
digit of a number in a document, and `JSON.parse` would round a 64-bit id that `transact` then writes back. Node.js 20 has no
access to source text in a reviver, so a regular expression finds replies that may hold such an integer, and only those take
a slower path through marked strings.

## `transact` in JavaScript

The algorithm is the Rust SDK's. Three hazards that Rust's borrow checker excludes needed rules:

| Hazard | Rule |
|---|---|
| Two overlapping reads of one key return different versions, and only one is checked | The first reply becomes the observation, and both reads return it |
| A read outlives its run, for example after `Promise.all` rejects | The run waits for its reads, and refuses later calls |
| The caller changes an object that is in the cache | The cache holds JSON text |

Validating pages needed a server change. Over JSON a count had no `range_token`, which left two options. Reading the pages
again can exceed the 4 MiB or 10,000 entries of one read, and splitting that read is unsound, because a key can appear and
disappear in between. A commit of checks alone needs write access and takes a sequence number. A count now returns the token.
