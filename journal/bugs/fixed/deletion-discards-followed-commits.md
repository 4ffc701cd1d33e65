# A followed backup lacked the commits just before a deletion

Found by model-run tests of the known bugs. [An earlier fix](kn5-backup-all-omits-commits-before-deletion.md) only counted those commits.

**Cause.** The shard discards the feed with the database, up to 4 s before the follower's next pass.

**Fix.** From cluster version 8, each listing of a follower renews a lease of 10 s at the leaders, and names the last listing whose heads it has stored. A deletion first closes a leased database,
which then refuses bundles and defers expiry and purges, and waits up to 7 s until every follower has confirmed the head. A follower sees the closure in its listing, fetches that feed at once, and lists again after 100 ms.
It renews its lease every 4 s whatever its interval is. A follower whose token reaches all names also leases its partition on every shard, which covers a database that it has not listed yet.

| Rejected | Reason |
|---|---|
| Keeping the feed after the deletion | A deletion promises that no node returns the rows afterwards, frees the disk, and removes the outcomes and unfinished erasures that the export needs |
| Leases in the catalog | Every read token could write to it, and each renewal would reach every node |
| Waiting in the state `Deleting` | Clients no longer reach the database then, so the backup would need a read path of its own |

**Costs and limits.** The deletion of a followed database with recent commits takes up to about 4 s longer, and 7 s if a follower is stalled, has just ended, or lags in any database. Every deletion makes one more request to its shard.
A deletion that fails after the closure leaves the database without commits for 5 s. A leader keeps about 100 bytes per followed database.
Without a follower the commits are [counted](../open/backup-lacks-unread-commits.md). A [later fix](new-leader-lacks-backup-leases.md) covers changes of the leader and moves.

**Tests.** `followers_store_every_commit_before_a_deletion`, and `crates/kuroshio-pipeline/src/tests/backup_leases.rs`.
