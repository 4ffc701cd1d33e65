# A token whose deletion was refused reached the next tenant's database

Found by model-run tests of the guards.

**Symptom.** The token's `DELETE` got 409. After the operator's deletion it created the name again, and read the next tenant's rows.

**Cause.** `may_recreate` was committed before the deletion, in a transaction of its own.

**Fix.** One bundle writes the flag and the `Deleting` record. [The migration of tokens](kb19-old-token-after-upgrade.md) clears a stored flag whose
database still exists. If someone else deleted that database before the upgrade, no record shows it, and the flag stays.

**Tests.** `interrupted_deletion_permits_a_recreation_only_if_it_has_deleted_the_database`, `may_recreate_is_cleared_only_if_the_database_exists`.
