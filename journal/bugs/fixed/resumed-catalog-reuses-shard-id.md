# A resumed catalog issued the id of a shard or region again

Found by reading the code for [a loss of commits](../../decisions/lost-history.md).

- **Cause.** The next id followed the catalog's last record. Only a running node with a later copy restores a lost record, so two shards could have one id.
- **Fix for shards.** Each new shard gets a random index above 4,095, with the residue modulo 8 that its region uses least. A lost and a new shard collide with a probability of at most 1 in 7,488.
- **Fix for regions.** The cluster directory knows the lost node ids, which contain their region's. `add-node` refuses the first node of such a region, so it founds no shard.
  Recording those nodes as removed was rejected, because they may hold the only copy of a moved database. A region's id still repeats if the cluster directory is old too.
- **Earlier attempts.** Wholly random ids (78122119) spread shards over a node's routers unevenly, and broke tests that expected consecutive ids. Ids that depend on the
  catalog's term once it has skipped terms (d001f30c) cost a request per founding, and missed images of whole machines, which skip none.
- **Tests.** `catalog_on_machine_images_does_not_reuse_a_shard_id`, `resumed_catalog_does_not_reuse_the_id_of_a_shard_that_no_running_node_knows`, `region_with_the_id_of_a_lost_one_gets_no_node`.
