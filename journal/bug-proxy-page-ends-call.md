# One proxy's 404 page ends a commit and a `watchChanges` iterator that are waiting on a healthy gateway

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/proxy-page-ends-call.mjs` shows it.
- **Class:** other promise (a needless `unknown` that is marked as not retryable; a feed consumer stops in an outage).
- **Trigger:** one of two gateway URLs is a proxy that has lost its node and answers 404. Calls work through the other. The database's home is then paused for 12 s.
- **Expected:** the commit is `committed` after the pause, and the iterator yields its event.
- **Actual:** the commit is `unknown`, `unexpected_response`, `retryable: false`. The iterator throws `unexpected_response`.
- **Cause:** `GatewayPool.chooseOtherGateway` (`sdk/typescript/src/gateways.ts`) prefers a suspected gateway to one with an open attempt, so the second
  attempt goes to the proxy. `Call.handleResult` (`call.ts`) then sees `attemptCount >= gatewayUrls.length`, takes the page as final, and aborts the open attempt.
- **Repeats:** 4 of 4 runs. `--control` (the proxy answers 502): 4 of 4 pass.
- **Elsewhere (by reading):** any page below 500 except 408 and 429, such as a 200 maintenance page. `attemptCount` also counts retries after refusals,
  so a page can be final although other gateways were never tried.
- **Suggested fix:** a reply that is not a node's should end a call only if no attempt is open and every gateway has sent such a reply.
