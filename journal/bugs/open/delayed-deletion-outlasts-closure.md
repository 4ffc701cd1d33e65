# A deletion that is delayed after its wait for backups discards later commits

- **Found by:** reading, during [the fix for longer cuts](../fixed/deletion-ignores-cut-between-regions.md).
- **Symptom:** The shard is cut off between the last `Close` and the `Delete`, which are a few round trips to the catalog apart. The closure ends after 5 s, the database takes commits again, and the pending deletion later discards those that the backup lacks. `backup` counts and reports them.
- **Why it is open:** The shard cannot tell a delayed deletion from one that has failed, so a closure without an end would stop commits without the catalog. A second wait before `Delete` needs a read path for backups in the state `Deleting`. Neither was built.
- **Test:** `shard_that_is_cut_off_after_the_wait_takes_no_commit`, which is expected to fail.
