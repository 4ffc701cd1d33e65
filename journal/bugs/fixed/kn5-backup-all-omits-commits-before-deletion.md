# A restore silently lacked the commits just before a deletion

Found by model-run tests of the known bugs. A database made 20 commits and was deleted between two passes. Both commands succeeded without a warning, and the restore lacked them.

**Cause.** The shard discards the feed with the database, and a listing showed only that the name was gone.

**Fix.** From cluster version 8, `ListHeads` also returns the latest deletion of each name, with the tombstone's time and sequence number. After a recreation, the successor's first number
gives the count. The backup stores a `Deletion` record and warns, and a restore of that database's end fails with the count and the `--sequence` that works. A database that lacks nothing can now
be restored at any time up to its deletion. The follower of one database records the deletion before it exits.

The request has one checksum per bucket of known deletions, so a pass lists only the buckets that have changed. A filter by the catalog's sequence number was rejected: a node's copy keeps none per record, and a rollback would hide deletions.

A later fix makes [a deletion wait for its followers](deletion-discards-followed-commits.md).

**Costs and limits.** Backup format 4, and about 200 bytes of the manifest per deletion. The commits are counted, not stored. The count is unknown if the name was created again with a higher `initial_sequence`, as by a restore,
before the next pass. A cluster of version 7 lists no deletions, so a restore from its backups only warns.

**Tests.** `both_commands_count_the_commits_that_a_deletion_has_removed`, `follower_of_one_database_records_its_deletion`, `both_commands_restore_the_state_of_the_source_or_fail`.
