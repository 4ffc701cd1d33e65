# In workerd, calls beyond 10,000 in one request never end

Found by a model-run test. `tests/known-issues/edge-calls-exceed-timer-limit.mjs` shows it. No fix has been tried.

**Severity:** hang on unusual plain use, such as a bulk grant. Most commits apply, and the caller's `Promise.all` never settles.

**Promise:** T5 (`commit` returns an outcome even on failure), T6 (`unknown` after 30 s) and T7 (up to 20,000 calls may be pending; further ones are `overloaded`).

**Trigger:** one incoming request starts 12,000 small commits together. No fault. A Durable Object with a backlog probably reaches the same limit (not run).

**Seen:** 9,903 commit, and 2,097 are still pending after 40 s. If the request has no timer of its own, workerd ends it with 500, "your Worker's code had hung". 9,000 commits all succeed in about 1 s.

**Cause (read; the exception itself was not captured):** each `Call` has its own `setTimeout`, and workerd permits 10,000 active timers per request. `Call.#setTimer` throws in the constructor of `HttpCarrier`,
inside the microtask `Batcher.#flushQueue`, which has already emptied `#queue`. The remaining calls have neither a timer nor a request.

**Suggested fix:** use one timer per carrier, or a lower default of `maxPendingCallCount` in edge runtimes. In any case, catch an exception in `#sendCalls`, and fail the unsent calls.

**Repeats:** 2 of 2 runs of `3fea47d4`; the control passed 2 of 2.
