# A leader without a copy of the catalog dropped all requests

- **Found by** model-run tests of earlier leads.
- **Symptom.** A shard with a healthy quorum answered only 503 once its erased node was elected.
- **Cause.** A node without a copy serves no peer, but its replicas led like any other.
- **Fix.** Such a replica is no successor, and as a leader it hands over once another voter has been able to lead for 2 s. Without
  that delay, the first node of a new cluster to get its copy would receive every leadership.
- **Tests.** `leader_without_a_copy_of_the_catalog_hands_over`.

[The design](../../decisions/watermarks.md) has the options, costs and limits.
