# A voter whose backlog is withheld gets no deletion while its shard stays large

It is the remainder of [this bug](withheld-log-blocks-deletion.md).

- **Found by** a review of the [fix that limits snapshots to voters](forced-snapshot-fills-low-disk.md).
- **Cause.** The voter is below its reserve, and both its backlog and the shard exceed a quarter of its free space. Either could fill the disk, so it gets neither, and its shards refuse growth.
- **Fix.** The voter reports the size of its copy, and gets a snapshot that fits in its place. The chunks wait for the [disk budget](../../decisions/disk-budget.md).
- **Regression test.** `deletion_reaches_a_voter_without_space_for_its_backlog`, on real processes.
