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
paused gateway through its newer batches. A lone call has no heartbeat, and waits for the attempt timeout as before.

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
