# In an edge runtime, a client retains every cancelled request that waited in `watchChanges`

Found by a model-run test. `tests/known-issues/edge-watch-retains-cancelled-requests.mjs` shows it. No fix has been tried.

**Kind:** other promise (an unbounded memory leak; on older workerd, lasting errors).

**Promise:** T10, "one client serves all incoming requests, which share no batch or feed poll"; T1, it "needs no closing".

**Trigger:** plain use. A worker awaits `watchChanges`, as a long-poll endpoint does, and its caller disconnects.

**Expected and actual:** 20 s later, after all timeouts and a garbage collection, no request should remain. The local variables of 500 of 500 handlers are still reachable. With `getChanges`, 0 of 500 are.

The same cause is worse on workerd 1.20251202.0 and 1.20260601.1 (one manual run each). A second concurrent `watchChanges` of a database throws "Cannot perform I/O on behalf of a different request". After one disconnect, each later one throws it too. Versions 1.20261008.1 and 1.20270101.1 do not throw.

**Repeats:** 4 of 4; control passes 4 of 4.

**Cause:** (read) `FeedGroups.#runGroup` in `sdk/typescript/src/feed-groups.ts` adds each group to the shared `#groups`, also without `HAS_SHARED_IO`, and removes it in a `finally` block that a cancelled request never runs. `Member.resume` then holds the handler. Each later poll visits all these groups, and `absorbIfCompatible` reads the `AbortSignal` of another request.

**Fix:** do not register groups without `HAS_SHARED_IO`. `TransactionQueues.#queues` has the same pattern for a cancelled `transact`.
