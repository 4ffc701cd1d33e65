# Node, region and shard ids can repeat after the catalog has lost commits

- **Found by:** reading the code for [a loss of commits](../../decisions/lost-history.md).
- **Symptom:** No running node has the lost record. A new shard then gets the id of a lost one once in 7,488 times. A new node or region does so if the cluster directory is old too. A node can also keep a
  lost record of a database, which it knew from a strong read and stored, until its next snapshot.
- **Cause:** These ids have 16 bits within their region, and certificates and Raft messages carry nothing else. See [shards](../fixed/resumed-catalog-reuses-shard-id.md) and [nodes](../fixed/resumed-catalog-reuses-node-id.md).
- **Not fixed:** No fix was built. It needs a random identity in each certificate and each message of a shard, and new certificates for the existing nodes. Databases [have one](../../decisions/lineages.md).
- **Test:** `id_of_a_node_that_no_running_node_knows_is_not_issued_again`, an expected failure.
