# Retries for one unavailable database keep the TypeScript SDK's other calls from leaving a dead gateway

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/retry-budget-starves-other-databases.mjs` shows it.
- **Class:** other promise (commits to a healthy database end as `unknown` after 30 s, although two gateways work).
- **Trigger:** default client settings. One of three local nodes is dead. Another region is paused, and the client keeps sending about 200 commits/s
  to a database there. It also sends 10 commits/s to a healthy local database.
- **Expected:** 0 of 400 local commits fail, as through a second client at the same time.
- **Actual:** 6 to 17 of 400 end as `unknown` with `ECONNREFUSED` of the dead gateway.
- **Cause:** `Call.#handleTimer` (`sdk/typescript/src/call.ts`) marks a gateway as suspected when the database is slow, so the two live gateways become suspected too.
  `GatewayPool.chooseOtherGateway` then rotates over all three, including the dead one. `Call.#retryCall` needs a token even after a refused
  connection, and thousands of calls of the unavailable database compete for the 100 tokens per second of the one `RetryBudget`.
- **Repeats:** 4 of 4 runs. `--control` (the same faults without calls to the remote database): 3 of 3 pass.
- **Elsewhere:** `rate-limited-tenant-blocks-failover.md` needs only one fault.
- **Suggested fix:** take no token for the first attempt on an untried gateway after a network error, as the Rust SDK's `fail_over_from` does.
  Keep the budget per database, and rank a gateway that refused a connection below one that was only slow.
