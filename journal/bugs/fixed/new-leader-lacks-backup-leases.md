# A deletion just after a leader change or a move lost a follower's last commits

Found by reading [the fix of deletions](deletion-discards-followed-commits.md).

**Cause.** The leases are in the leader's memory, and a follower renews them every 4 s. The gateway also stopped waiting at the first error, and kept the route from before a move.

**Fix.** A leader treats every database as leased for 5 s after the start of its term, unless that is the shard's first. Both shards of a move do the same for that database. The gateway repeats a failed `Close`, and reads the route before each one.
The simulator's lifecycle workload now sends `FollowHeads` and `Close`, and checks that no deletion proceeds before the backup has every acknowledged commit.

**Rejected.** Replicated leases: every read token could write to the log, every 4 s for each idle shard.

**Costs.** Even without a backup, a deletion ends no earlier than 5 s after an election or a move. A deletion whose shard is unavailable waits 7 s instead of 2 s before it begins.

**Tests.** `deletion_waits_for_a_backup_after_a_change_of_the_leader`, and `tools/kuroshio-sim/tests/scenarios/backups.rs`.
