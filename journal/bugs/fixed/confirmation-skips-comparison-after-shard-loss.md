# `cluster confirm` did not wait for the comparison after a loss on a shard alone

- **Found by:** a model-run test on real processes, with 45,000 databases.
- **Symptom:** A database whose recreation the shard had lost answered 503 after the confirmation.
- **Cause:** `count_uncompared_databases` was 0 unless the catalog had lost commits.
- **Fix:** A node also counts while it leads a shard whose term shows an accepted loss, and reports at least 1 until the databases of each led shard are queued.
- **Costs:** Every later `cluster confirm` waits for the leader of that shard, for 1 s per 1,000 databases after an election.
- **Test:** `node_counts_uncompared_databases_until_its_shard_has_a_lost_recreation`.
