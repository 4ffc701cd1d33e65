# The first start after the upgrade adopts another cluster's replicas if their catalog is gone

**Open.** It remains after [the owner files](bug-installation-adopts-foreign-data.md). `installation_of_an_earlier_version_over_another_cluster_is_refused_without_its_catalog` shows it.

- **Cause.** An earlier release wrote both the content and `identity.json`, and the node ids are equal. A founder's Raft id derives from its node id, so only the copy of the catalog names the cluster.
- **Why it stays.** Refusing all such directories would stop the upgrade of a node whose own copy is absent or damaged, which is otherwise fetched again.
  Reading the founders from a local replica of the catalog was not built, and would cover only the nodes that have one.
