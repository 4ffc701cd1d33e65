# A voter on an old disk ignored a later shard

- **Found by** model-run tests of earlier leads.
- **Symptom.** Without the catalog, the survivor of two voters waited for ever for a node that was running.
- **Cause.** A node dropped all messages of a shard that its copy lacked, because it might have been a founder.
- **Fix.** A message now states whether the shard has had a leader. If so, every founder has answered before, and the node opens
  an empty replica.
- **Tests.** `survivor_replaces_a_voter_whose_copy_of_the_catalog_lacks_the_shard`.

[The design](../../decisions/watermarks.md) has the options, costs and limits.
