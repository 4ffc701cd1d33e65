# The ranking by size listed a database without a leader last

Found by a model-run test of [the status page](status-page-misleads.md).

- **Cause.** Only leaders sample the sizes, so no node proposed such a database.
- **Fix.** Each node also reads the descriptors of the shards that it does not lead from its store. Those sizes count only if no leader reports one.
- **Cost.** A ranking scans those descriptors in the background. A follower's size lacks the entries that it has not applied.
- **Test.** `database_without_a_leader_keeps_its_rank_by_size`.
