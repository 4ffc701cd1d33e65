# After a saturation, a silent leader is replaced only after more than a second

Found by a model-run comparison of the runbook, which promises a second, with the replication's parameters.
`silent_leader_is_replaced_within_a_second_after_saturation` is the regression test.

**Cause.** Delayed heartbeats raise the election timeout, to at most 4.8 s, and it halves only every 20 s. A reset connection is still noticed at once.

**Fix.** Followers [probe a silent leader](../../decisions/slow-nodes.md) on a thread that a saturation does not delay, so that probe's timeout stays at 100 ms.

**Limit.** A shard that spans regions uses no probes. Repeated pauses of the whole process, each under a second, raise the probe's timeout too.
