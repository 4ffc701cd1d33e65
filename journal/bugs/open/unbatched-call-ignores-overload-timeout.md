# The TypeScript SDK retries an unbatched call for 30 s in an overload

Found by a model-run test. `tests/known-issues/unbatched-call-ignores-overload-timeout.mjs` shows it. No fix has been tried.

**Kind:** other promise (calls hang for the total timeout).

**Promise:** T7, "Lasting excess is `overloaded` after 700 ms"; overload.md, "the excess costs the cluster nothing". `journal/decisions/typescript-batching.md` says that a lone edge call "backs off until `overloadTimeoutMs`".

**Trigger:** plain use with an overloaded database. In an edge runtime, any incoming request with one call. On Node.js, any read that can return more than 32 entries, such as a top 100 (`--node`).

**Expected and actual:** at 150 reads/s on one core, the excess should end after about 700 ms. In workerd, 1,632 to 1,800 of 2,250 calls took over 5 s, with a median of 16 to 23 s and a maximum of 30 s. With `--node` the maximum is also 30 s. The same calls, batched by Node.js, have a median of 76 to 115 ms.

**Repeats:** 4 of 4; `--node` 2 of 2; control passes 4 of 4.

**Cause:** (read) `Call.handleResult` in `sdk/typescript/src/call.ts` throttles, or applies `overloadTimeoutMs`, only if `creditCount === 0`. Only batch lines carry `credit_count`, and `HttpCarrier.#handleResponse` passes none. So a 429 on a call's own route takes `#startBackoff` until the deadline. Such calls also count toward `maxPendingCallCount`, which all databases share.

**Fix:** send the credit count in a header of the single routes, or treat their `overloaded` as 0 credits. Give unbatchable calls a `throttleKey`.
