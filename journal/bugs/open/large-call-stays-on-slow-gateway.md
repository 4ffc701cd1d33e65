# A large SDK call can take 20 s to leave a slow gateway

**Open** for a client without a recent fast transfer. Found by model-run tests of the [fix for slow links](../fixed/watch-slow-link-livelock.md).

- **Cause.** The SDKs could not distinguish a slow gateway from their own slow link, on which copies caused a livelock.
- **Partial fix.** A fast call earns its gateway a `CopyAllowance` of up to 16 times its size, for 30 s. A slow transfer that it covers is copied there at the attempt timeout.
- **What remains.** Without such a call, only a copy would show the difference. Socket buffers keep sending an aborted one, so it can double the time of a call on a slow link.
- **Considered.** A small answer shows no bandwidth: with fair queuing it is as fast on the client's own slow link, so an allowance for it would bring the copies back.
- **Tests.** `transfer_leaves_a_slow_gateway_for_one_that_has_carried_as_much_quickly`, also in TypeScript. `first_transfer_leaves_a_slow_gateway_after_the_attempt_timeout` is expected to fail.

## Attempts

**One copy at a time without an allowance,** in Rust. The expected failure passed, and four tests in `transfer_tests.rs` failed, because the copy also starts on the client's own slow link.

**A timed echo,** in TypeScript. At most once in 30 s, a slow transfer sent another gateway an echo just large enough to earn its allowance: 1/15 of the request, and 1.1 s of the slow input.
Neither API has such a route, so the gateways were mocks behind rate-limiting proxies with fair queuing. One run each, at an RTT of 2 ms unless stated:

| Slow part | Call | Without | With |
|---|---|---|---|
| One gateway, 400 kbit/s | Read of 2 MB | 20.1 s | 4.1 s |
| One gateway, 256 kbit/s | Commit of 900 kB | 20.0 s | 3.6 s |
| The same at an RTT of 150 ms | Both | 20.2 s | 20.2 s |
| The client's link, 400 kbit/s | Read of 900 kB | 18.9 s | 19.1 s |
| The client's link, 400 kbit/s | Commit of 900 kB | 18.9 s | 20.4 s, with a copy |
| The client's link, 400 kbit/s | Commit of 980 kB | 21.1 s | 23.9 s |

It helps only if the echo returns within about 125 ms, slows uploads on the client's own link by 8 to 13%, and needs a new route that released gateways lack. It was not adopted.
It remains the most promising design. Subtracting the RTT from the echo's duration might extend it to distant gateways.
