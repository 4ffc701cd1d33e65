# A voter whose backlog is withheld gets no deletion while its shard stays large

**Open.** It is the remainder of [this bug](../fixed/withheld-log-blocks-deletion.md).

- **Found by** a review of the [fix that limits snapshots to voters](../fixed/forced-snapshot-fills-low-disk.md).
- **Cause.** The voter is below its reserve, and both its backlog and the shard exceed a quarter of its free space. Either could fill the disk, so it gets neither, and its shards refuse growth.
- **Remedy.** Add space, or stop the node for 15 s. It returns as a learner, which gets a snapshot. An immediate restart does not help.
- **Remaining.** The leader would have to know the size of the voter's copy, and the install would have to wait until that space has returned.
- **Test.** `deletion_of_half_of_a_shard_reaches_a_voter_whose_log_is_withheld` is expected to fail.
