# A backup lacks the commits that the feed has lost before a pass

What remains after [deletions wait for followers](../fixed/deletion-discards-followed-commits.md). `backup` and `restore` report each case.

| Case | Why it is not fixed | Test |
|---|---|---|
| The feed is trimmed before the backup reads it | `feed_retention_ms` is the time after which the feed holds no erased value, and `max_feed_bytes` bounds its disk space. A lease that held the trim point would let any read token extend both | `follower_has_the_points_of_a_feed_that_is_trimmed_between_its_passes` |
| A deletion without a follower, or with one that is stalled for 7 s | A deletion must free the disk in bounded time | `follower_of_one_database_records_its_deletion` passes with the count |
