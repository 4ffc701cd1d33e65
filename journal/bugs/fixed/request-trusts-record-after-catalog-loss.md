# After a loss of the catalog, requests trusted a record that its shard contradicted

- **Found by:** a model-run test with random creations, deletions and moves of 100 names, on real processes.
- **Symptoms:**
  - The catalog had lost a recreation. Until the leader had compared the name, which could be after `cluster confirm`, the live database was not found, its deletion answered 200 without an effect, and a creation in another region moved it.
  - It had lost a move and a deletion. A creation with `survive = "region"` answered 201, and got the zone-survivable shard of the lost move.
  - It had lost two deletions. `db create` always failed with a conflict.
- **Cause:** Only a creation at the tombstone's own placement asked the shard. The comparison in the background takes a second per 1,000 names, and leaves a record whose shard lacks the database, so a later tombstone or route stayed unknown. `presumes_deletion` accepted only the next incarnation.
- **Fix:** `lost_changes.rs` gives a record the later revision, tombstone and route of its shard. Once the catalog has lost commits, a lookup that finds a tombstone, a creation, a deletion, a move and the binding of a token to a deleted name call it first. So do a deletion or a move that names a later revision than the record's, and a description whose shard is ahead. `cluster confirm` waits until each node's `uncompared_database_count` is 0, which also makes lists and backups complete.
- **Failed attempt:** Taking the loss from the node's copy alone. A voter on an old disk then trusted tombstones for a second after the override. So a node also asks the catalog for its losses, at most once per second. Its sequence number alone does not show an override, because system databases skip no numbers.
- **Rejected:** Comparing only the tombstones from before the loss, because a move rewrites the versionstamp of a tombstone. Asking the shard for every tombstone in every cluster, which would make each 404 depend on another region.
- **Costs:** A deletion reads its record once more, and the lookup of a deleted name can wait for that probe. After a loss of the catalog, permanently: those requests take one or two more round trips to the shard, a deleted name is `unavailable` while its shard is, and `cluster confirm` also waits for the comparison after an election.
- **Limits:** Until `cluster confirm`, a node whose copy has the lost history still serves a database whose first creation is lost, while other nodes do not find it. Before cluster version 8 a shard does not report the revision or the pointers of a tombstone, so a creation can still follow a lost move.
- **Tests:** `tools/kuroshio-sim/tests/scenarios/rollbacks/lifecycles.rs`.
