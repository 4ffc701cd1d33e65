# A returning member's catch-up filled its disk

- **Found by** model-run tests of operations. A node with 38 MiB free was stopped while its shards grew by 36 MB, and then could not start again.
- **Cause.** Only snapshots paused at the reserve, and the log did not.
- **Fix.** A follower below its reserve reports its free space. The leader sends it no backlog above a quarter of that, unless commits need this voter.
  Pausing every catch-up at the reserve would also withhold the deletions that free space.
- **Cost.** Such a replica lags until it has space, or [gets a snapshot](withheld-log-blocks-deletion.md).
- **Test.** `follower_at_its_reserve_gets_a_log_that_does_not_fit_only_if_commits_need_it`.
