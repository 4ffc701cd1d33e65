# A backlog that commits needed filled the disk of a voter below its reserve

It was the remainder of [this bug](log-catch-up-fills-low-disk.md).

- **Found by** model-run tests of low disks. A voter with 70 MiB free lacked 50 MiB of the log when its leader was killed. It exited with `No space left on device`
  with `memory_mib = 512`, and kept the shard available with 4096.
- **Cause.** Once the quorum needed a voter, the leader sent it the backlog regardless of its free space.
- **Fix.** Each measurement of the disk grants the node's followers the space that a flush would leave, less 24 MiB. An append of such a backlog takes four times
  its size from that, or is dropped like a lost message. The leader sends a withheld backlog only after the heartbeat that turns this test on.
- **Rejected.** A limit at the leader, whose reports of the free space are older and cover neither the flush nor the node's other shards. A test of every append,
  which would keep deletions from a disk that a foreign file has filled. With a margin of 16 MiB the free space fell to 9 MiB, about one log segment.
- **Cost.** The shard stops until the voter has space or another voter returns, also where a large memory would have postponed the flush. A withheld backlog starts up to two heartbeats later.
- **Limit.** Entries that are not yet committed count only while the voter also lacks committed ones, which leaves [another bug](uncommitted-entries-fill-low-disk.md). One append of up to 256 KiB that reaches the commit index always passes.
- **Tests.** `voter_that_commits_need_gets_no_log_larger_than_its_free_space`, `voter_without_space_for_a_backlog_gets_the_entries_of_a_deletion`.
