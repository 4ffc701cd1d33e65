# A follower whose backlog was withheld never got the deletion that freed its disk

- **Found by** model-run tests of the [fix that withholds it](log-catch-up-fills-low-disk.md). Its shards refused growth without end.
- **Cause.** The backlog could only grow, and the refusals kept it below the size at which a snapshot replaces the log.
- **Fix.** After 10 s the leader sends a snapshot, [to a voter only if it is small](withheld-log-blocks-deletion-on-voter.md). Its first write deletes the follower's copy, and it pauses if it does not fit.
  Ignoring that follower's disk state would not have freed the disk for the node's other shards.
- **Cost.** The space returns up to 10 s late. The follower then has no copy of the shard until the snapshot fits.
- **Test.** `deletion_reaches_a_follower_whose_log_is_withheld_through_a_snapshot`.
