# In workerd, calls beyond 10,000 in one request never ended

- **Found by** a model-run test of the clients. Of 12,000 commits that one incoming request started together, 2,097 were still pending after 40 s.
- **Cause.** Each call had a native timer, and `workerd` permits 10,000 per request. The exception ended the batcher's microtask, so the remaining calls had neither a timer nor a request.
- **Fix.** In an edge runtime, the timers that start together share one native timer (`timer.ts`), and keep it for their retries. That covers calls, backoffs, the refusals at `maxPendingCallCount`,
  the probes of HTTP requests and the timers of `transact`. If the runtime refuses even that timer, the calls fail with a message that says so.
- **Rejected.** One timer per client would end with the request that started it. One per HTTP request would still be one per call for large calls.
- **Limit.** Nothing identifies the current incoming request, so calls that start one at a time have a native timer each, as they have an HTTP request each. Beyond the limit they fail.
- **Cost.** A shared timer scans its members whenever it fires.
- **Tests.** In `edge.test.ts`, "many commits share the last 100 timers of their request" and "a call ends if its request has no timer left".
