# One large `delete_range` on a slow link stops another shard's database for 20 s

- **Found by** model-run tests of the [bound on range deletions](range-deletes-exceed-memory.md), which caused it.
- **Cause.** A deletion of 20 MB of keys held a small node's whole expansion budget until it was replicated and applied. The budget
  also had no order: the shard that released it took it again before another one polled.
- **Fix.** Shards that span regions have a budget of their own, so a local shard never waits for a link between regions. Each budget
  serves its databases in order (`expansion_budget.rs`). A reservation per shard, or one after a timeout, would not bound the memory.
- **Cost.** A node can hold two such deletions. Shards that span regions still wait for each other, as they do for their links.
- **Tests.** `large_bundle_of_a_local_shard_does_not_wait_for_replication_between_regions` and
  `shard_with_further_large_bundles_does_not_overtake_a_waiting_shard`.
