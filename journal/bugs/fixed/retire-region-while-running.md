# `retire-region` retired a region whose nodes ran

- **Found by** model-run tests of the operator's tools. With two members of the control shard down and four nodes running, the command
  succeeded, and a database that had just committed was lost.
- **Cause.** The guard asked only the region's control shard, and took any error for a destruction.
- **Fix.** The serving node probes every node of the region three times, which needs no quorum. The command also asks their client URLs,
  which covers a region that is only cut off from the others.
- **Test.** `retirement_is_refused_while_any_node_of_the_region_answers` in `tools/kuroshio-sim/tests/scenarios/lost_regions.rs`, and
  `region_that_is_only_cut_off_is_not_retired` in `crates/kuroshio/tests/placement.rs`.
- **Limit.** Nodes that neither the operator nor another region reaches cannot be told from destroyed ones.
