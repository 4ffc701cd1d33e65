# Node, region and shard ids can repeat after the catalog has lost commits

- **Found by:** reading the code for [a loss of commits](../../decisions/lost-history.md).
- **Symptom:** No running node has the lost record. A new shard then gets the id of a lost one once in 7,488 times. If the cluster directory is old too, a new region gets the id of a lost one, and so does a new node
  after a rollback that nothing has noticed. A node can also keep a lost record of a database, which it knew from a strong read and stored, until its next snapshot.
- **Cause:** These ids have 16 bits within their region, and certificates and Raft messages carry nothing else. See [shards](../fixed/resumed-catalog-reuses-shard-id.md) and [nodes](../fixed/resumed-catalog-reuses-node-id.md).
- **Partly fixed:** Once the catalog has had a noticed loss, each new node gets a random index from 57,344. They begin above the consecutive ones, so only a second loss can repeat one, at that rate.
- **Not fixed:** After an unnoticed rollback, every input of `add-node` equals that of the lost call, so only randomness in all clusters would help. But a gateway selects its ingress by its index, and consecutive
  indexes are what spreads that load evenly. A region's id is its index in every list of round-trip times, so it can be neither random nor skipped. No choice of 16 bits excludes a collision: that needs a random identity in
  each certificate and each message of a shard, and new certificates for the existing nodes. Databases [have one](../../decisions/lineages.md).
- **Test:** `id_of_a_node_is_not_issued_again_after_an_accepted_loss` passes. `id_of_a_node_that_no_running_node_knows_is_not_issued_again` and `id_of_a_region_that_no_running_node_knows_is_not_issued_again` are expected failures.
