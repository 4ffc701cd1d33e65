# An unbatched call of the TypeScript SDK waits 2 s on a silent gateway, not 300 ms

Found by a model-run test. `tests/known-issues/unbatched-call-waits-on-silent-gateway.mjs` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** T6, "300 ms of silence ... changes gateway"; retries.md, if "a gateway that owes replies is silent for about 300 ms", then "its calls move to other gateways at once". That row, unlike the next, does not exclude edge runtimes.

**Trigger:** an ordinary fault. A gateway pauses while a worker in workerd makes one commit per incoming request, at 20 per second.

**Expected and actual:** calls should end within about 500 ms. All calls go to the preferred gateway, so every call of the first 2 s of its pause (39 or 40) takes 2.2 s. With two calls per request, which share a batch, the maximum is 472 ms.

**Repeats:** 4 of 4; control passes 4 of 4.

**Cause:** (read) only `HttpCarrier.#prepareBatch` in `sdk/typescript/src/carrier.ts` starts the silence timer. `journal/decisions/typescript-batching.md` accepts that because a busy client notices through its newer batches. An edge client has none, and also no `Ranking`. The manual and the known issues do not state the limit.

**Fix:** send a lone batchable call on the batch route, which has a heartbeat, or probe `/healthz` after 100 ms without a reply. The first also supplies the credits that `unbatched-call-ignores-overload-timeout` lacks. Otherwise correct retries.md.
