# A resumed catalog issues the id of a shard or region again

**Open** for shards. Found by reading the code for [a loss of commits](lost-history.md). `tests/known-issues/resumed-catalog-reuses-shard-id.py` shows it.

- **Cause.** The next id follows the catalog's last record. Only a running node with a later copy restores a lost record, so two shards can have one id.
- **Fixed part.** The cluster directory knows the lost node ids, which contain their region's. `add-node` refuses the first node of such a region, so it founds no shard.
  `region_with_the_id_of_a_lost_one_gets_no_node` shows that. Recording those nodes as removed was rejected, because they may hold the only copy of a moved database.
- **What remains.** A controller founds shards unaided, and has no cluster directory. An id has 16 bits per region, too few for a time, and a deletion of the
  watermarks gives the catalog no event at which to skip ids. A region's id also repeats if the cluster directory is old too.
