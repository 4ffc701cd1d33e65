# One rate-limited database kept the TypeScript SDK's other calls from failing over

Found by model-run tests of the clients. Half of the commits in flight on a killed node ended as `unknown`.

**Cause.** The retries after `rate_limited` emptied the client's retry budget.

**Fix.** That of [the same bug with an unavailable database](retry-budget-starves-other-databases.md).

**Test.** "a database that exhausts the retry budget stops no failover or retry of another".
