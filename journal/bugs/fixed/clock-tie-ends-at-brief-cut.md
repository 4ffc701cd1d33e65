# A brief cut ended a tie of the clocks, and keys expired

Found by a model-run test of the [first fix](../../decisions/node-clock.md#outvoting-a-wrong-clock), before its release.

- **Symptom.** One of two regions had restarted a day ahead. A cut of 3 s, or a dead node in the other region, then removed a key with a TTL of one hour.
- **Cause.** Each round replaced the doubt of the previous one, and a dead node lost its vote.
- **Fix.** Only a majority of all regions ends a doubt. A region's votes include those of its dead nodes.
- **Test.** `tie_with_another_region_outlasts_a_cut` and `dead_node_does_not_end_a_tie_of_two_regions`.
