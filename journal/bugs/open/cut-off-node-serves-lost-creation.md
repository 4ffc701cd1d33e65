# A cut-off node serves a database whose first creation the catalog has lost

- **Found by:** reading, as a limit of [an earlier fix](../fixed/request-trusts-record-after-catalog-loss.md), and then reproduced in the simulator.
- **Symptom:** An override resumes the catalog from before a first creation. A node that cannot reach the catalog still acknowledges commits to that database, while other nodes answer `database_not_found`.
  A node that reaches the catalog stops by itself, because it compares its copy every second. No commit is lost: `status` reports the database, and `select-copy --database-id` gives it a name with all commits.
- **Cause:** The cut-off node has the same inputs as during an outage of the catalog, in which it must serve the databases that it knows. The other nodes have no record of the name or of its shard.
- **Failed attempt:** After a loss of the catalog, a lookup of an unused name answered `unavailable` unless every node confirmed its copy. That ended the symptom. But an override usually follows the death of nodes, which
  look the same as cut-off ones. With one silent node of five, the description of an unused name was still `unavailable` 45 s after the override, and the SDKs need that description for a creation. It would stay so until that node is removed.
  `unused_name_is_created_after_a_loss_of_the_catalog_beside_a_dead_node` shows that. The attempt was withdrawn, because it blocks the recovery and keeps no further commit.
- **Remedy:** `cluster confirm` before clients return, as the runbook says. It names the cut-off node.
- **Tests:** `cut_off_node_serves_no_database_that_others_report_as_absent`, an expected failure, and `connected_node_stops_serving_a_lost_first_creation_without_a_confirmation`.
