# The first start after the upgrade adopts another cluster's replicas if their catalog is gone

**Open** for a node with no replica of the catalog and no flushed database. It remains after [the owner files](../fixed/installation-adopts-foreign-data.md).
`foreign_replicas_of_an_earlier_version_are_refused_without_a_flushed_database` shows it.

**Cause.** An earlier release wrote both the content and `identity.json`, and the node ids are equal. A founder's Raft id derives from its node id, so only the catalog names the cluster.

## What is fixed

| A directory without owner files has | Result | Test |
|---|---|---|
| A replica of the catalog, in the store or only in the log | Its founders decide, as those of the copy do | `installation_of_an_earlier_version_over_another_cluster_is_refused_without_its_catalog` |
| Neither that nor an intact copy, and a tenant's database in the store | The node refuses to start. A copy from another node lets it start | `databases_of_an_earlier_version_open_only_with_evidence_of_their_cluster` |

Four nodes of `26ebd78`, and of `46e4bfa`, ran for 70 s and got another cluster's identities without their copies. Before the fix all started, and after it none.

**Cost.** A node without a replica of the catalog needs the operator if its own copy is damaged just at the upgrade. So does one that started empty, and lost
power after it had installed a snapshot but before its first write of the copy was durable.

## Attempts for the rest

| Option | Result |
|---|---|
| Refuse every replica without evidence | Built. It passed the test, but refused the intact directory of a founder of `46e4bfa` that had not yet reached the catalog. `founder_of_an_earlier_version_opens_although_it_has_never_stored_the_catalog` covers that |
| Also count databases that are only in the log | Not built. The copy is written in the background, so a power loss just after a node's first start leaves such a log in an intact directory |
| Keep the replicas closed until the cluster confirms them | Not built. The catalog knows the disk id of `identity.json`, which is the expected one in both cases. Memberships have the same founders' ids |

Take two clusters of the same plan, and in each a founder that has not stored the catalog. Their logs and stores name nothing that the clusters' files could contradict.
One directory must open under its own identity, because intact data of an earlier release opens. With the identities exchanged, the node sees the same and must refuse.
Peers could compare entries with it, but a sole voter has none.
