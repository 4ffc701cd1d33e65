# After a deletion through a node with a fast clock, a restarting gateway refuses later retries

Found by model-run tests of [the stored deletion time](marked-retry-passes-restarted-gateway.md), which caused it.

- **Effect.** Until the clocks reach the stored time, a node refuses the retries under string ids of calls to that name that began before its process did. They are not applied.
- **Cause.** The stored time is from one node's clock, and a new process has no other evidence of when the deletion happened.
- **Partial fix.** The refusal was a final `conflict`. A time in the future now gives `unavailable`, so the call fails over to a gateway that has not restarted.
  A call without such a gateway still times out.
- **Why no clock can decide.** The gateway cannot tell a fast deleting node from its own slow clock. Storing the catalog's commit time was rejected: it follows a slow clock while a replica is
  down, and a deletion time that is too early lets a retry execute twice.
- **Fix.** [Incarnations](../../decisions/incarnations.md) replaced the deletion time. `successor.test.ts` restarts a real gateway during the call; it timed out before.
