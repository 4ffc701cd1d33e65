# A paused database that was idle during an outage can wait behind 200 later stalls

**Open.** It is the remainder of [the priorities of stalled databases](../fixed/preempted-databases-wait-behind-one-stalled.md), in the TypeScript SDK.

- **Trigger.** A healthy database has answered nothing since a region failed, and pauses. During that pause, about 200 further databases of the failed region get their first large call.
- **Cause.** The client cannot tell it from those, so it loses its connection. It resumes when one becomes free, or when one of its small calls is answered.
- **Considered.** Rotating the connections bounds the wait only by the number of databases, and would keep closing the attempts of a cluster that is merely slow.
- **Possible fix.** Probe each waiting database with a small read on the batch route, which needs no connection of its own.
- **Test.** "a cold database still waits behind 200 later stalls" in `sdk/typescript/test/isolation.test.ts` expects the failure.
