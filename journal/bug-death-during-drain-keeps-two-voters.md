# A drain beside one dead node leaves two voters and an unready node for as long as that node is dead

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/death-during-drain-keeps-two-voters.py` shows it.

- **Class.** Availability; a regression of 781c888. Its journal accepts the two voters and the unready node as a cost, but does not name the outage, and the runbook has neither.
- **Promise.** C29 (a dead node's replicas are replaced after 30 s, given a spare node), C21 (`/readyz` is 503 until caught up), and placement.md: "Each replacement is a voter before the old replica leaves".
- **Trigger.** Default settings, zones a, b, c, a. east-3 dies, and the drain of east-1 starts within `repair_delay_ms`. 55 s later east-1 stops gracefully.
- **Expected.** As in 46e4bfa, and as without the drain: three voters, east-4 is ready, and the database is available after the stop.
- **Actual.** east-4 stays a learner of three shards, including the control shard. `/readyz` is 503 "has not caught up", which is not the cause. After the stop, strong reads get 503, although two nodes run with replicas.
- **Repeats.** 2 of 2. `--control` and 46e4bfa pass (1 of 1 each).
- **Cause.** `plan_voter_change` refuses {a1, b} -> {a1, b, a2} while the target {a2, b, c} has an absent node. The controller has no candidate for c, so the target never changes. Without the drain it chooses {a1, b, a2} itself.
- **Suggested fix.** If a failed member has no replacement, let the controller put the departing voter back into the target instead of it.
- **If east-1 dies instead.** The shards wait for an operator; `force-recovery --absent east-1` restores them without loss (1 run).
