# A resumed catalog issued the id of a shard or region again

Found by reading the code for [a loss of commits](lost-history.md).

- **Cause.** The next id followed the catalog's last record. Only a running node with a later copy restores a lost record, so two shards could have one id.
- **Fix for shards.** A controller founds the shards of a round under consecutive free ids from a random one of 59,904. That needs no sign of the resumption, so it
  also covers images of whole machines. One lost and one new round of 4 shards collide with a probability of about 1 in 8,600, and never with ids of earlier releases below 4,096.
- **Fix for regions.** The cluster directory knows the lost node ids, which contain their region's. `add-node` refuses the first node of such a region, so it founds no shard.
  Recording those nodes as removed was rejected, because they may hold the only copy of a moved database. A region's id still repeats if the cluster directory is old too.
- **Built and withdrawn.** Random ids only once the catalog has skipped terms. It needs a request to the catalog, and misses images of whole machines.
- **Tests.** `resumed_catalog_does_not_reuse_the_id_of_a_shard_that_no_running_node_knows`, `region_with_the_id_of_a_lost_one_gets_no_node`.
- **Cost.** Ids no longer show the order of founding. Shards that are founded one at a time spread over a node's routers randomly, not in turn.
