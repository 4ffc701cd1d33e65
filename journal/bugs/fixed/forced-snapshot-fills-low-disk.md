# The snapshot that replaced a withheld backlog erased an intact voter and filled its disk

- **Found by** model-run tests of the [fix that sends it](withheld-log-blocks-deletion.md). The node exited with `No space left on device`. No release had this bug.
- **Cause.** The leader ignored the shard's size. A voter's install pauses only on an exhausted disk, and the space of its old copy returns later than the chunks arrive.
- **Fix.** A voter gets that snapshot only if the shard's rows and feeds are at most a quarter of its free space. The leader tests this every 10 s.
- **Limit.** That size excludes the records of UUIDv7 requests.
- **Cost.** A deletion that leaves a larger shard [does not reach the voter](withheld-log-blocks-deletion-on-voter.md).
- **Test.** `follower_at_its_reserve_gets_a_log_that_does_not_fit_only_if_commits_need_it`. The faulty change had shortened its wait from 30 s to 8 s, which hid the snapshot.
