# A resumed catalog issued the next node or region id again

- **Found by:** reading the code for [a loss of commits](../../decisions/lost-history.md).
- **Symptom:** No running node and no cluster directory had the lost record. A new region got the id of a lost one, and so did a new node after a rollback that nothing had noticed.
- **Cause:** Both took the next consecutive id. A gateway selected its ingress by its index, and a region's id was its index in each list of round-trip times.
- **Fix:** Every added node gets a random index, and a gateway selects its ingress by its rank in its region. From cluster version 8, a new region skips 8 ids for each noticed loss, and
  the lists of round-trip times follow the order of the ids.
- **Rejected:** Random region ids. There are 256, and they must ascend, because the lists and the choice of a watermark's region follow their order.
- **Costs:** Added nodes have ids such as `0.31337`, so `cluster.json` and `status` do not list them in the order in which they joined. Their shares of a memory budget can collide, as those of different regions could. A gateway on `3fea47d4` spreads its load by the index until it is upgraded.
  `testing.network.rtt_ms` is still indexed by the id.
- **Tests:** `id_of_a_node_that_no_running_node_knows_is_not_issued_again`, `id_of_a_region_that_no_running_node_knows_is_not_issued_again`, `region_after_a_gap_of_the_ids_gets_shards_and_serves_a_database`.
- **What remains:** [Unnoticed losses of regions, and random collisions](../open/resumed-catalog-repeats-ids.md).
