# Concurrent balance moves took a node below its reserve

- **Found by** model-run tests of the core. A database that never moved got `disk_full` for 63 s.
- **Cause.** Each target shard could use the whole spare space of a member, and members in other regions were not considered.
- **Fix.** One budget per node covers planned, unfinished and recent moves and transfers. Before a move to a region-survivable shard,
  the controller reads the reports of the other regions.
- **Tests.** `moves_to_several_shards_share_the_space_of_their_node`, `balance_moves_respect_the_space_of_members_in_other_regions`.
