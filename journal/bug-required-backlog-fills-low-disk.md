# A backlog that commits need can fill the disk of a voter below its reserve

**Open.** It is the remainder of [this bug](bug-log-catch-up-fills-low-disk.md).

- **Found by** model-run tests of low disks. A voter with 70 MiB free lacked 50 MiB of the log when its leader was killed. It exited with `No space left on device`
  with `memory_mib = 512`, and kept the shard available with 4096.
- **Cause.** Once the quorum needs a voter, the leader sends it the backlog regardless of its free space.
- **Remaining.** Withholding it would always stop the shard, but would keep the node running for its other shards. The voter would have to stop accepting entries just before its space ends.
- **Test.** `voter_that_commits_need_gets_no_log_larger_than_its_free_space` is expected to fail.
