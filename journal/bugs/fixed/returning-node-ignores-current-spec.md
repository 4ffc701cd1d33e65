# A node that was down while its peers were replaced never rejoins, even with a current spec.json

Found by model-run tests of the operator's tools. Its shards waited for ever for two nodes that had been removed.

- **Cause.** The stored copy of the catalog replaced the topology of `spec.json`, even if that was newer.
- **Fix.** The later nodes of `spec.json` are [contacts](kb35-new-disk-cannot-find-cluster.md), as are those that the controller announces.
  The stored topology stays in force, because the replicas' restart rule depends on it.
- **Tests.** `discovery.rs` of the simulator's scenarios.
