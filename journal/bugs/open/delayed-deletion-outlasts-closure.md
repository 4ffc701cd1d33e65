# A deletion that is delayed after its wait for backups discards later commits

- **Found by:** reading, during [the fix for longer cuts](../fixed/deletion-ignores-cut-between-regions.md).
- **Symptom:** The shard is cut off between the last `Close` and the `Delete`, which are a few round trips to the catalog apart. The closure ends after 5 s, the database takes commits again, and the pending deletion later discards those that the backup lacks. `backup` counts and reports them.
- **Attempt:** A closure had no end once the shard had confirmed that the backups were complete. The test below then passed, but after a deletion that was abandoned before its write to the catalog, the database refused commits too.
  That breaks the guarantee that existing databases commit without the catalog, so it was reverted. `database_takes_commits_without_the_catalog_after_an_abandoned_deletion` now checks it.
  During the cut, the shard gets the same messages in both tests. So no rule on the closure passes both, and a fix has to act after the cut and change what the test below expects.
- **Not built:** A second wait before `Delete` needs listings and feed reads in the state `Deleting`. A shard could instead refuse the late `Delete`, but a listing reports a deletion as soon as it has begun, so backups would record one that is then undone.
- **Test:** `shard_that_is_cut_off_after_the_wait_takes_no_commit`, which is expected to fail.
