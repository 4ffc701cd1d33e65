# On Bun, an unavailable database or idle feed iterators delayed all other calls

Found by model-run tests of the clients. Local commits took 25 s during the outage of another region, and 15 s beside 1,000 iterators.

**Cause.** Bun's `fetch` queues the requests of a process beyond 256. The SDK treated Bun as an edge runtime, so each iterator polled alone.

**Fix.** On Bun, calls share batches and polls, and use `node:http`, which has no such limit from version 1.4 on. That of 1.3.14 has it,
so earlier versions still need `BUN_CONFIG_MAX_HTTP_REQUESTS` for outages. A limit per database was rejected: a region has thousands.

**Tests.** `runtimes.test.ts`: "the open requests of a stalled database delay no other" and "idle feed iterators share a poll".
