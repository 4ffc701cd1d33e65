# In an edge runtime, a client retains every cancelled request that waited in `watchChanges`

Found by a model-run test. In workerd, the variables of an incoming request that ended during a poll of `watchChanges` stayed reachable for ever.

**Cause.** `FeedGroups` registered each group in a table of the client, and removed it in a `finally` block that an ended request never runs.

**Fix.** An edge runtime shares no polls, so its groups are not registered.

**Cost.** None. The script that first reported this bug cannot pass: it disconnected its callers, which does not end a request in workerd 1.20270101.1. Its 500 handlers kept polling, and so did 500 handlers that only awaited timers in a loop, without the SDK. Such a handler must pass a `signal`. The test ends its requests by returning a response.

**Test.** "the client does not retain the feed iterator of a finished request" in `sdk/typescript/test/edge.test.ts`.
