# A node without replicas that reached no other node was ready and healthy

- **Found by** model-run tests of the operator's tools.
- **Cause.** Readiness came only from the replicas and from having a copy of the catalog.
- **Fix.** Such a node is not ready after 10 s without a message from a peer. A test of the catalog's lease was rejected, because known
  databases must work without the catalog.
- **Test.** `status_names_an_isolated_node_without_replicas_and_the_shards_of_a_dead_region`.
