# Until `cluster finalize`, two shards can forward a lost database to each other

- **Found by:** a model-run test. It is the remainder of [a fixed bug](pointer-cycle-passes-status.md), which has the trigger.
- **Symptom:** Requests for the database time out instead of reporting that it is not found, and it cannot be created or deleted. `status` names it. No commit is lost beyond the accepted loss.
- **Cause:** The step `Reclaim` ends such a cycle, and a replica of `3fea47d4` cannot apply it. So it needs cluster version 8.
- **Remedy:** `cluster finalize`, after which the cycle ends within seconds.
- **Test:** `pointer_cycle_ends_before_the_finalization`, which is expected to fail.

**Ended with protocol 7.** No node runs it or joins such a cluster any longer, so the expected failure was deleted.
