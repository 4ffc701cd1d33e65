# An installation adopted the data of another cluster

Found by model-run tests of the operator's tools.

**Symptom.** A node was installed on a machine that had served another cluster. It answered from the wrong databases, and its copy of the
foreign catalog spread to healthy nodes, which then accepted the other cluster's tokens.

**Cause.** Only `identity.json` named the owner, and `cp -r` replaces exactly that file.

**Fix.** The node refuses to start, before it contacts a peer (`data_directory/ownership.rs`).

- The log and the store each have an `owner.json`. It includes the node id, because a name can be used again after a removal.
- A copy of the catalog names its cluster already: the founders of the catalog's shard have random disk ids. Comparing them with `spec.json`
  needs no new format, and also finds a copy that spread under an earlier version.
- A new `identity.json` is refused beside replicas that have neither an owner file nor a copy of the catalog.

A repeated installation of the same node keeps the disk id of its content, also if a power loss has emptied the new `identity.json`.

Setting foreign content aside was rejected: the mistake may be the installation, on a machine that the other cluster still needs.

[One case needs other evidence](upgrade-adopts-foreign-replicas.md): an earlier version wrote both the content and the identity, the node ids are equal, and the copy of the catalog is gone.

**Tests.** `installation_over_another_cluster_is_refused`, and those of `data_directory`.

**Cost.** A start decodes the snapshot of the catalog twice.
