# Without any override, a replaced node was unready and `status` advised erasing its disk

- **Found by:** a model-run test of [the fix for replaced nodes](replaced-node-deletes-lost-commits.md), which had caused it.
- **Symptom:** A stopped node was drained, the others restarted together, and it returned while it could not reach its former shard's leader.
  `/readyz` failed, and `status` said "this node keeps its data from before an override".
- **Cause:** A difference of 1,024 terms counted as evidence of an override, but an unverified restart skips as many. The wait for the leader's confirmation also counted as an unready replica.
- **Fix:** The leader answers a query for an entry that it lacks with `HistoryRefusal` (version 8), and that replaces the difference of terms as evidence.
  A removed replica that has heard a voter and has no evidence of an override reports `awaits_deletion`, and the node's readiness ignores it. The conditions of the deletion are unchanged.
- **Rejected by reading:** A deletion without the leader's answer, because the replica cannot tell this restart from an override on machine images.
- **Costs:** The replica uses its disk space until the leader answers. After an override on machine images, a node with lost commits is ready from a voter's notice until the leader's refusal,
  which is one query interval of 1 s if it reaches the leader. A node that reaches no voter stays unready.
- **Test:** The replica's `replaced_follower_reports_no_override_while_it_waits_for_the_leader_after_skipped_terms`.
