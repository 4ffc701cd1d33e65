# After a loss of the catalog, `restore --keep-tokens` of a backup without tokens can rebind another tenant's imported token

- **Found by** reading [an earlier fix](../fixed/repeated-incarnation-rebinds-foreign-token.md). A test on machine images then reproduced it.
- **Trigger.** Before `cluster finalize`, the catalog loses a database. A restore from another cluster gives its name and incarnation to another tenant, whose token was issued before the end of the first database's backup.
  That database is deleted, and the first is restored with `--keep-tokens`.
- **Cause.** Version 7 stores no time of a binding, so the issue time counts, although it is from another cluster.
- **Fixed for `backup --all`.** The issue time is no proof if a later pass had the database without the binding (`token_imported_before_finalization_does_not_reach_the_copy_of_a_lost_database`).
- **Open** for the backup of one database, which has no tokens, and for a chain that ended under an earlier command line.
- **Rejected.** A mark in the imported record: `3fea47d4` has written none, and cannot decode one. A later issue time would let an old secret win over a rotation. Without the proof by issue time, such a backup would keep no token at version 7.
- **Test.** `token_imported_before_finalization_does_not_reach_the_copy_from_a_backup_without_tokens`, an expected failure.
