# A drain beside a dead node left two voters for as long as that node was dead

- **Found by** model-run tests of the fixes to memberships. No release had it.
- **Symptom.** With nodes in the zones a, b, c and a, the node in c died and the first in a drained. Its replacement stayed a learner, and a
  graceful stop of the draining node stopped the shards.
- **Cause.** The leader [defers a promotion](domain-loss-with-four-voters.md) that gives one zone more voters than the target does. The
  controller had no candidate for the dead member, so the target never changed.
- **Fix.** The controller then makes the departing voter a member again, which is the target that it chooses if the drain begins later.
  The drain continues when a node can replace that voter.
- **Test.** `drain_beside_a_dead_node_without_a_replacement_restores_three_voters`.
- **Limit.** The shard has two voters until `repair_delay_ms` has passed, as after any death.
