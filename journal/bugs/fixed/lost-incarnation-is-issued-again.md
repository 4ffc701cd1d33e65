# A later database got the incarnation and revision of a lost one

- **Found by:** a model-run test of disasters, on real processes.
- **Symptom:** After the cluster resumed from images, a retried commit and a retried deletion of a lost database took effect in the next one of its name.
- **Cause:** Incarnations counted only the deletions that the catalog knew.
- **Fix:** A creation adds 1,000,000 for each loss of the catalog, which its term and its skipped sequence numbers show. A creation may name its incarnation without that offset, so the SDKs are unchanged. A shard's later database is adopted before the offset is added, because the offset would delete it.
- **Costs:** After a loss of the catalog, plain HTTP needs `incarnation` for string ids in every new database, because the catalog cannot know which names it has lost. Exempting such requests was rejected: the SDKs omit incarnation 0. A token that was issued for an unused name before the loss reaches nothing. A creation sends one more request to the catalog, in parallel with its first read. A rollback that no node notices still repeats incarnations.
- **Test:** `deletion_of_a_lost_database_does_not_reach_its_successor`, `rollback_at_every_step_of_a_creation_keeps_the_tenants_apart`.
