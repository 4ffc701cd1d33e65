# A recreated database was described with the revision and settings of the deleted one

Found by model-run tests of replication.

**Symptom.** Without the catalog, a node with a stale copy returned the old revision and quota beside the current sequence number.

**Cause.** The description detected that the shard had another revision, but ignored the failure of the lookup that followed.

**Fix.** That failure is the answer, also if no leader answers or the copy shows a move. A revision that the leader confirms needs no catalog.

**Cost.** Without the catalog, a moving, changed or leaderless database has no description. [Backups continue](follow-stops-without-catalog.md).

**Tests.** `description_requires_the_confirmation_of_the_shard_or_the_catalog`, `successor_is_not_described_with_the_record_of_the_deleted_database`.
