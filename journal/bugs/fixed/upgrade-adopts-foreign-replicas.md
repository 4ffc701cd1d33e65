# The first start after the upgrade adopted another cluster's replicas if their catalog was gone

It remained after [the owner files](installation-adopts-foreign-data.md).

**Cause.** An earlier release wrote both the content and `identity.json`, and the node ids are equal. A founder's Raft id derives from its node id, so only the catalog names the cluster.

**Fix.** A node refuses replicas without an owner file, a copy or a replica of the catalog. `kuroshio adopt-data` writes the owner files; a foreign catalog is refused even then.

| Option | Result |
|---|---|
| Refuse only flushed databases, and replicas that are older than `identity.json` | The earlier fix. It missed databases that were only in the log |
| Keep the replicas closed until the cluster confirms them | Not built. The disk id and the founders' ids are the expected ones in both cases |
| Refuse every replica without evidence | Chosen. It was first rejected, because the intact directory of a founder that never reached the catalog looks the same. That founder now needs one command |

**Tests.** `foreign_replicas_of_an_earlier_version_are_refused_without_a_flushed_database`, `founder_of_an_earlier_version_that_has_never_stored_the_catalog_opens_after_its_adoption`.
In a model-run check with the programs of `26ebd78` and `46e4bfa`, such a founder was refused and opened after the command. Clusters of four nodes that had run, also under `08ba9a9b`, opened without it.
