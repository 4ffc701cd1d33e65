# A future UUIDv7 could execute again after a restore by the first release

Found by model-run tests of backup and restore. `upgrade-future-id-executes-again` had left two cases, which were known from reading: a source above 2^50, and a backup that an earlier release began.

**Cause.** The export recognized such a restore only by a first sequence number up to 2^50, and an extension does not scan again.

**Fix.** The export also includes the ids if the database has no creation time. `backup` refuses to extend an earlier release's backup of a database that starts between 2^40 and 2^50.

**Limits.** Both cases together remain: above 2^50, a refusal would hit the backups of every database that a later release restored.

**Tests.** `future_id_of_a_deleted_source_with_high_sequence_numbers_is_exported`, `earlier_backup_of_a_database_that_the_first_release_restored_is_not_extended`.
