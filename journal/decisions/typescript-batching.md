# Batches in the TypeScript SDK

## Problem

The SDK sent one HTTP request per call. One process made 4,700 to 7,600 commits/s, and each cost the servers 162 µs. The goal was
30,000 commits/s, with at most 1.5 times the server CPU of the Rust SDK. The result is 0.9 times, with a limit of 50,000 to 64,000
commits/s; `docs/interface-performance.md` has the runs. That the server CPU is lower than with the Rust SDK is no merit of JSON: the batches are
probably larger, and the p50 is 2 ms higher.

## The route

| Option | Decision |
|---|---|
| The gRPC stream, or a WebSocket | `fetch` has no duplex stream, and an edge runtime keeps no socket between incoming requests. Not built |
| One JSON array of replies | A remote call would delay a local one by its round trip. Not built |
| Lines, streamed in the order of completion | Chosen. It runs the state machine of the gRPC stream, and so has its memory bounds and its revocation check |

The gRPC stream sends a heartbeat every 100 ms. A client can start 1,000 batches per second, and each can wait 10 s for one call to an
unreachable shard, which would be 100,000 heartbeats per second. So a response has at most one, at its start. A busy client still notices a
paused gateway through its newer batches. A lone call has no heartbeat, and [probes its gateway](../bugs/fixed/unbatched-call-waits-on-silent-gateway.md).

An error of the whole batch is always `unknown`. On a commit's own route, 400 means `not_committed`; for a batch that would be false.

In a profile of 3 nodes at 21,000 purchases/s, JSON took 17% of the samples and HTTP 2%. The server met the goal, so it was not tuned.

## When a batch leaves

An edge runtime ends the timers and requests of an incoming request that has finished. A batch that is sent by a timer would carry the
calls of other requests, and lose them. A microtask cannot do that, and delays nothing. So there the SDK uses only microtasks, and one timer per call.
With that rule disabled, all three tests in `workerd` fail. They also cover two older faults: a feed iterator waited for the shared poll of a finished
request, and abandoned calls counted toward `maxPendingCallCount` for ever.

The cost is that an edge request with one call still makes one HTTP request, at the old server cost. Nor can it wait for the credits of another
request's reply, so it backs off until `overloadTimeoutMs`.

Node.js and Deno pace their batches by 1 ms. That interval, and the 8 calls from which a preferred gateway gets its own request, were chosen by
reasoning and not compared with other values.

## The client's CPU

CPU time per purchase with a `fetch` that answers from memory, 900 calls at a time, on Node.js 20 with `--single-threaded-gc`. Three runs
of all versions side by side, on a 32-core machine with a load average near 80. Each row adds one change to the row above.

| Change | What the profile had shown | Build the bundle | Whole call |
|---|---|---|---|
| Batches | | 10-16 µs | 41-50 µs |
| `parseFields` without a merged object | 9% | 8-13 µs | 40-45 µs |
| Bundles as text, without spreads or `JSON.stringify`; a cached prefix of the request id | 30% | 1.8-3.5 µs | 25-28 µs |
| A linked list of calls instead of a `Set` | 21% in garbage collection; each scavenge kept about 4 MB of 11 | | 19-20 µs |
| One `async` function fewer, and an exact array of attempts | | | 17-20 µs, within the noise |

The first guess was that argument validation made building slow. It was the object spreads. The `Set` was the surprise; the probable cause is that
each of its discarded hash tables points to the next, so that one in the old generation keeps all later ones alive.

What remains is flat: garbage collection, `JSON.parse`, the socket write, and on Deno the timers (8%). Base64 in JavaScript takes
9 to 16 µs per KiB of a `Uint8Array`, and was left alone.

## Runs under faults and overload

`kuroshio verify --rate 12000 --typescript-sdk sdk/typescript -- --regions 2 --rtt-ms 50`, on a busy machine. Neither run found a violation.

| Nodes per region | Duration | Faults, of 16 kinds | Answered calls of the SDK | Its attempts in batches; its other requests |
|---|---|---|---|---|
| 3, before gateways returned credits | 240 s | 39 | 114,595 | 330,266; 171,653 |
| 4, with credits and preferred gateways | 200 s | 36 | 72,617 | 197,088; 99,612 |

In one run on that machine, a Node.js process started 8,000 counts of 10,000 keys per second for 6 s, many times the capacity. The 37,559 calls caused 7,947 retries.
Calls of the first second waited for up to 5.7 s, and few of the next four seconds succeeded; the cause was not examined. In the sixth second, refused calls
ended within 0.6 s. No call was refused after the load fell.

## Rules and parameters at `230ec7ec`

### Batches and gateways

Commits, cancellations, lookups and reads that start together, as in `Promise.all`, share one [batch request](../../docs/reference/api.md#batch), whatever
their databases. They stay independent, and each completes when its own reply arrives. A lone call goes to its own route at once, as
does one with more than 16,000 characters or a read that can return more than 32 entries.

| Runtime | Behavior |
|---|---|
| Node.js, Deno, Bun | While more than 8 calls are in flight, batches leave at most once per millisecond, so the calls of different incoming requests share them |
| Any other, such as Cloudflare Workers | A timer or a connection ends with the incoming request that created it. One client can serve all requests, but they share no batch, timer or feed poll. Await each call, or pass it to `waitUntil`: the outcome of an abandoned commit is unknown |

Requests rotate over the gateways, and follow a database's [preferred gateway](../../docs/guides/retries.md#choice-of-the-gateway) within the same share as
in the Rust SDK, for up to 100,000 databases. Calls that leave together are divided by preference only into groups of 8 or more.
The polls of a change feed stay on the gateway that answered the previous one. On Node.js, Deno and Bun, new calls avoid a slow gateway as in the Rust SDK.

### Retries and failover

All attempts of a call carry the same request id, and a reply to any of them completes it.

| Event | Reaction |
|---|---|
| A network error or a proxy's page | The request goes to another gateway at once. The failed one is avoided until it answers `/readyz`. A page with a status below 500, other than 408 and 429, ends the call once every gateway has sent one and no attempt is open |
| A gateway that got a batch sends nothing for 15% of `attemptTimeoutMs`, and at least 300 ms | The same, but the attempts stay open |
| No reply within `attemptTimeoutMs` | The same, but the attempt stays open. Feed polls get 5 s more, and administration calls 10 s |
| The reply in a batch says that the database is [overloaded](../../docs/internals/overload.md) | Its calls of that class, new ones too, wait in the client for credits. Once that backlog has grown for `overloadTimeoutMs` and needs as long to drain, its excess fails with `overloaded`, or with `unavailable` if an earlier attempt may take effect. In an edge runtime only the refused calls wait, with backoffs, for that time |
| Another retryable refusal | The request is sent again after a random backoff that doubles from 20 ms to 1 s |
| `totalTimeoutMs` passes | `unknown`, with the reason of the last failure or `timeout` |

Retries draw from a budget: a burst of 10,000, then `minRetriesPerS` plus one for every ten answered calls. A database leaves 5
retries to the others for each of its unsuccessful ones, up to 500. A change to an untried gateway after a network error or a page needs none.

A call is not sent again while its reply is arriving, or while its gateway answers `/readyz` and its upload could still be under way at
256 kbit/s, unless a later upload was fast. That lasts for up to two thirds of `totalTimeoutMs`. The exception is another gateway that has carried
a similar amount quickly in the last 30 s: it gets the call after `attemptTimeoutMs`. Raise `totalTimeoutMs` if your link needs longer for one call. A page of `watchChanges` may take any time.

| `ClientConfig` field | Default |
|---|---|
| `allowPlaintext` | `false` |
| `attemptTimeoutMs` | 2,000 |
| `totalTimeoutMs` | 30,000 |
| `overloadTimeoutMs` | 700 |
| `minRetriesPerS` | 100 |
| `maxPendingCallCount` | 20,000; further calls fail with `overloaded` |
| `transactionCacheBytes` | 16 MiB |
| `maxTransactionRunCount` | 20 |
| `fetch` | `node:http` on Node.js 20.16 or later and on Bun, and otherwise the global `fetch`, which on Deno 2 is restricted to HTTP/1.1. A `fetch` that uses HTTP/2 can send every retry on one silent connection |

After silence, the idle connections to a gateway are closed. With `fetch`, that takes one aborted `/readyz` request for each: at most 256
per attempt, or 16 in an edge runtime. Bun's `fetch` queues the requests of a process beyond 256, so that an unavailable database delays
all others. If you pass it as `fetch`, or use Bun before 1.4, set `BUN_CONFIG_MAX_HTTP_REQUESTS=60000`.

Over HTTP/1.1, each request in flight holds one connection. Outside edge runtimes, the `watchChanges` iterators of one database that have
caught up share one call per 200 or so keys and prefixes. For a private certificate
authority, set `NODE_EXTRA_CA_CERTS` or `DENO_CERT`.
