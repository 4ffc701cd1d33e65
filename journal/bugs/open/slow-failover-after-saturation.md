# After a saturation, a silent leader is replaced only after more than a second

**Open.** Found by a model-run comparison of the runbook, which promises a second, with the replication's parameters.
`silent_leader_is_replaced_within_a_second_after_saturation` is expected to fail.

**Cause.** Delayed heartbeats raise the election timeout, to at most 4.8 s, and it halves only every 20 s. A reset connection is still noticed at once.

**Why it stays.** A follower cannot tell a leader that lost power from one that is descheduled again. A limit below 1 s brings back the
[elections under load](../../decisions/elections.md) that the adaptive timeout removed.
