# In an edge runtime, concurrent `transact` calls of one client exhausted their runs

- **Found by** model-run tests of the documented caveats. Of 100 calls on one key at a round trip of 150 ms, about 17 threw.
- **Cause.** Each call had a queue of its own, because the I/O of another call ends with its incoming request.
- **Fix.** The calls share the queue and its claims, but no promise, timer or connection. A group has one call, which polls for it on its own timer and
  drives it. Each call has a heartbeat, and a waiting call removes the claim of one whose heartbeat is older than 1 s.
- **Rejected.** Combining the runs of several requests: if the request that sends the bundle is cancelled, the others get no outcome. Resolving the promise
  of another request: the context in which its continuation runs depends on the runtime and its compatibility date.
- **A wrong first attempt.** A waiting call had three timers, and `workerd` permits 10,000 per request. It now has one, and a test queues 6,000 calls.
- **Cost.** One key still takes one commit per round trip, plus a poll delay of a few milliseconds. An abandoned call delays the others by up to 1 s.
- **Tests.** "the transactions of concurrent requests do not fail each other" and "no transaction waits for the claim of a finished request" in
  `sdk/typescript/test/edge.test.ts`, both in `workerd`.
