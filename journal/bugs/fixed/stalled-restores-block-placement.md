# Beyond 2,048 stalled databases, `restore --all` delayed the others of their placement

Found by reading [the fix of stalled restores](unavailable-home-blocks-restore-all.md). It takes that many names with tombstones or incomplete databases on a shard without a quorum.

**Cause.** A stalled restore kept one of its placement's 2,048 permits, which limit the repeated requests.

**Fix.** A restore that stalls before its first write, while over half of those permits are in use, returns to the end of the queue. Each attempt has the same load id, so a delayed creation does not conflict with it.

**Costs.** Every 1,024 stalled databases still delay the later ones by 10 to 20 s. A restore that has begun to write keeps its permit; at most 1,024 of those stall in one outage.

**Test.** `stalled_databases_of_a_placement_do_not_block_its_others`, on the queue alone.
