# The test of a voter's snapshot failed if its paused voter was removed

- **Found by** CI, at a load average of about 200 on 32 cores. `snapshot_does_not_fill_the_disk_of_a_voter` timed out, and its follower
  repeatedly abandoned a snapshot. It then failed in 2 of 15 runs at a load of about 110.
- **Cause.** The test was wrong. It pauses a follower while the other nodes write, flush and truncate their logs, and assumed that this ends
  before the leader removes the follower, about 8 s into the pause. The follower returned as a learner, which may not use the disk reserve.
  The snapshot of 135 MB fits only with the reserve. The shard with the data had removed the follower in both failures, and in none of the 13 other runs.
- **Fix.** `testing.member_timeout_ms` replaces the timeouts of silent and of disconnected members. The five tests of `full_disks.rs` that pause a
  follower set it to an hour. The other four of them also passed after a removal, but then tested a learner. Sizes and limits are unchanged.
- **Also fixed.** `status_names_a_database_before_it_outgrows_the_disk_of_a_follower` read a leader's report from the first leader, and would have timed out
  after an election. It now finds the current one. That failure was read from the code, and not observed.
- **Test.** The snapshot test now pauses for 10 s longer, and asserts that the follower is still a voter. Without the setting, a pause of 12 s longer repeats the failure of CI.
- **Rejected.** A learner that may use the reserve: once it is full, its node makes every shard with a replica there refuse growth. A shorter set-up: it would still race with the timeout.
- **Cost.** One setting for tests, and 10 s in one test.
