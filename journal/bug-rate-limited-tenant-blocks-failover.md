# One rate-limited database keeps the TypeScript SDK's other calls from failing over

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/rate-limited-tenant-blocks-failover.mjs` shows it.
- **Class:** other promise (commits to a healthy database end as `unknown` after 30 s, after the death of one node).
- **Trigger:** default client settings. One client sends about 400 commits/s to a database with `max_commits_per_s = 50`, and runs 100 workers on
  another database. After 17 s, one of three nodes is paused for 150 ms and killed.
- **Expected:** no commit to the healthy database fails, as through a second client at the same time.
- **Actual:** 52 to 60 of the 100 workers' commits end as `unknown` with the `ECONNRESET` of the dead node.
- **Cause:** `rate_limited` calls back off and retry from the client's only `RetryBudget` (`sdk/typescript/src/retry.ts`), and empty it.
  `Call.#retryCall` (`call.ts`) needs a token also after a network error, and competes with about 10,000 such calls for about 100 tokens per second.
  It is the cause of `retry-budget-starves-other-databases.md`.
- **Repeats:** 3 of 3 runs; without the pause, 2 of 4. `--control` (no rate limit, the same kill): 3 of 3 pass.
- **Suggested fix:** take no token for the first attempt on an untried gateway after a network error, and keep the budget per database.
