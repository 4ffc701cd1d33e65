# A retired admin token made the intact majority discard acknowledged commits

- **Found by** a model-run test of the documented caveats.
- **Symptom.** One node of three started on an image from before a rotation, and the retired token sent it an override. The two intact nodes adopted its old log, even if they had never stopped.
- **Cause.** Three checks were missing. The route needed no token lease. Only the command line tested whether the absent nodes run. And any replica adopted a membership with a higher version.
- **Fix.** Each has its own:
  - Without a lease, the request needs [a proof of the node's key](kn21-retired-admin-token-takes-over-node.md).
  - The node queries the absent nodes for 2 s, and answers 409 if one replies.
  - A quorum that has kept working rejects the membership of an override's sole voter, and raises its own version above it (`recovery::live_quorum`). The sole voter has acknowledged no tenant's commit, so it leaves.
- **Rejected.** A live quorum that always wins. After a long partition, the override's history has a second voter and days of commits, which would then be hidden. In that case the overridden replicas leave, and keep their logs.
- **Cost.** An override with absent nodes takes 2 s longer. No message or format changed, so a node of an earlier release still yields.
- **Tests.** `node_refuses_an_override_while_an_absent_node_answers`, `live_quorum_keeps_its_commits_and_ends_the_history_of_an_override`, `overridden_leader_without_a_quorum_does_not_end_the_history_of_the_override`.
- **Limit.** Absent nodes that were stopped have no live quorum. If they start on their disks after `--accept-data-loss`, they lose what the operator has given up.
