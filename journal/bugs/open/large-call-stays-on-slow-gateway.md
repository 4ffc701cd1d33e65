# A large SDK call can take 20 s to leave a slow gateway

**Open** for a client without a recent fast transfer. Found by model-run tests of the [fix for slow links](../fixed/watch-slow-link-livelock.md).

- **Cause.** The SDKs could not distinguish a slow gateway from their own slow link, on which copies caused a livelock.
- **Partial fix.** A fast call earns its gateway a `CopyAllowance` of up to 16 times its size, for 30 s. A slow transfer that it covers is copied there at the attempt timeout.
- **What remains.** Without such a call, only a copy would show the difference. Socket buffers keep sending an aborted one, so it can double the time of a call on a slow link.
- **Considered.** A small answer shows no bandwidth: with fair queuing it is as fast on the client's own slow link, so an allowance for it would bring the copies back.
- **Possible fix.** Measure another gateway during the slow transfer with an echo of about 64 KiB, which earns the usual allowance. Neither API has such a route.
- **Tests.** `transfer_leaves_a_slow_gateway_for_one_that_has_carried_as_much_quickly`, also in TypeScript. `first_transfer_leaves_a_slow_gateway_after_the_attempt_timeout` is expected to fail.
