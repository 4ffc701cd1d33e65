# A disk stall of 3 s made the SDK refuse half of the calls of that time

Found by model-run tests of the known issues.

**Symptom.** At 20,000 commits/s, a stall of all fsyncs for 3 s ended 30,000 calls as `overloaded`. On a loaded machine, a TypeScript test lost a part of a burst of 100,000 commits in the same way.

**Cause.** The backlog filled a memory share of the leader, which then refused the SDK's probes. Both SDKs counted an interval with refusals and no answer as growth, even if no call had started.
The gateway also took the first refusal for an overload.

**Fix.** Only an answer ends an interval. A gateway without a recent answer starts no overload, and [queues the refused request again](bug-fixed-concurrency-refused.md).

**Cost.** Calls to a database that answers none of them end after `total_timeout`, not after `overload_timeout`.

**Tests.** `stall_in_which_a_node_refuses_the_probes_causes_no_refusal`, `refusal_during_a_stall_starts_no_overload`, and "calls wait in the client while their database answers none".
The last replaces a test that required a constant backlog to fail. Two such tests of the Rust SDK now have a growing backlog. The cluster tests and `kuroshio verify` use the default `overload_timeout`.

The earlier bound of 40 ms on waits at 1.1 times the capacity was not restored. It needs the newest call to go first at any growth, which [caused refusals below the capacity](delay-based-credits.md).
