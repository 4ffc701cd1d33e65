# Two histories of a shard both served after a reconnection

Found by a model-run test of the fixes of overrides and restarts.

- **Symptom:** Six nodes were split in halves, and the half with one voter got `--accept-data-loss`. Both controllers repaired their shards. After the reconnection both sides committed, strong reads depended on the gateway, and `status` was healthy.
- **Cause:** The memberships were disjoint, so no replica sent the other side a message, and nothing compared two leaders of one shard.
- **Fix:** `status` fails if two leaders of a shard have no voter in common. Every 2 s, a node asks the dead nodes of its shards' regions for their status. If two surveys in a row show separate voters of a shard, its leader refuses the requests of tenants and gives no read index. Both sides do so, and nothing is deleted. The refusal ends when the other side stops answering.
- **Rejected:** Notifying the overridden nodes. The membership with the higher version would retire the other's replicas, which then delete acknowledged commits.
- **Cost:** One query to each dead node every 2 to 4 s, from each node that has a shard with a member in its region.
- **Limits:** Both sides serve during the partition and the first two surveys. Eventual reads and system databases are not refused. [Histories that exchange memberships](histories-that-meet-retire-one-side.md) needed a further fix.
- **Tests:** `status_fails_if_two_leaders_of_a_shard_have_separate_voters`, `refusal_begins_and_ends_after_two_equal_surveys`, `shard_refuses_commits_and_strong_reads_while_it_has_a_conflicting_history`.
