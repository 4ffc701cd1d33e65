# A node on a cloned disk became a second leader

Found by model-run tests of the leads of other areas.

**Symptom.** A new node was installed on a disk image of a sole voter. Both led the same shards and acknowledged the same sequence numbers.

**Cause.** The installation replaced `identity.json`, and each replica adopted the stored Raft id, which was the sole voter's.

**Fix.** The [owner files](installation-adopts-foreign-data.md) name the original node, so the clone refuses to start. An image from an
earlier version has none, so the start also fails if a stored membership assigns a replica's id to another node (`Replica::find_owner`).

**Test.** `installation_over_another_node_of_the_cluster_is_refused`, with and without the owner files.
