# An id can repeat after the catalog has lost commits

- **Found by:** reading the code for [a loss of commits](../../decisions/lost-history.md).
- **Symptom:** No running node and no cluster directory has the lost record. A new region then gets the id of a lost one if nothing has noticed the loss, before `cluster finalize`, or if more than 8 regions were lost.
  A new shard gets that of a lost one once in 7,488 times, and a new node once in 57,344. A node can also keep a lost record of a database, which it knew from a strong read and stored, until its next snapshot.
- **Cause:** There are 256 region ids, and the others have 16 bits within their region. Certificates and Raft messages carry nothing else.
- **Partly fixed:** [Shards](../fixed/resumed-catalog-reuses-shard-id.md), and [nodes and regions](../fixed/resumed-catalog-repeats-node-and-region-ids.md).
- **Not fixed:** After an unnoticed rollback, every input of `add-region` equals that of the lost call. A random gap of up to 8 would still collide once in 8 times, and leave ids for about 50 regions.
  No choice of 16 bits excludes a collision: that needs a random identity in each certificate and each message of a shard, and new certificates for the existing nodes. Databases [have one](../../decisions/lineages.md).
- **Test:** `id_of_a_region_is_not_issued_again_after_an_unnoticed_loss`, an expected failure.
