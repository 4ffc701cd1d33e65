# A disk stall of 3 s made the SDK refuse half of the calls of that time

Found by model-run tests of the known issues.

**Symptom.** At 20,000 commits/s, a stall of all fsyncs for 3 s ended 30,000 calls as `overloaded`. On a loaded machine, a TypeScript test lost a part of a burst of 100,000 commits in the same way.

**Cause.** The backlog filled a memory share of the leader, which then refused the SDK's probes. Both SDKs counted an interval with refusals and no answer as growth, even if no call had started.
The gateway also took the first refusal for an overload.

**Fix.** A gateway without a recent answer starts no overload, and [holds the refused request](full-leader-queue-refuses.md).

**Failed attempt.** At first only an answer ended an interval of the SDKs. Calls that got only refusals then [waited for `total_timeout`](only-refusals-wait-for-total-timeout.md).

**Tests.** `refusal_during_a_stall_starts_no_overload`. The cluster tests and `kuroshio verify` use the default `overload_timeout`.

The earlier bound of 40 ms on waits at 1.1 times the capacity was not restored. It needs the newest call to go first at any growth, which [caused refusals below the capacity](../../decisions/delay-based-credits.md).
