# A resumed catalog issues the id of a shard or region again

**Open.** It remains for images of whole machines that start without an override. Found by reading the code for [a loss of commits](../../decisions/lost-history.md).

- **Cause.** The next id followed the catalog's last record. Only a running node with a later copy restores a lost record, so two shards could have one id.
- **Fix for shards.** Every override, and every start without watermarks, skips a random number of terms, at least 1,024. A controller asks for the catalog's term before it
  founds shards. From 1,024 on, the term selects one of 59,904 ids above 4,095, and the shards take the next free ones. If the lost history had skipped terms too,
  one of its foundings and a new one collide with a probability of at most about 1 in 3,000.
- **Fix for regions.** The cluster directory knows the lost node ids, which contain their region's. `add-node` refuses the first node of such a region, so it founds no shard.
  Recording those nodes as removed was rejected, because they may hold the only copy of a moved database. A region's id still repeats if the cluster directory is old too.
- **Built and withdrawn.** Random ids for every founding. They covered images of whole machines, but in every cluster they broke the callers that expect consecutive ids,
  and spread shards over a node's routers randomly, not in turn.
- **What remains.** A start on images of whole machines equals an ordinary restart, after which ids are consecutive.
- **Tests.** `resumed_catalog_does_not_reuse_the_id_of_a_shard_that_no_running_node_knows`, `region_with_the_id_of_a_lost_one_gets_no_node`.
  `catalog_on_machine_images_does_not_reuse_a_shard_id` is expected to fail.
- **Cost.** One request to the catalog per founding round. The first start after the upgrade has no watermarks, and 1,024 elections reach that term too. In such a
  cluster, ids are consecutive only between two elections of the catalog.
