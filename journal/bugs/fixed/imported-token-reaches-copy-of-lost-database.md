# After a loss of the catalog, `restore --keep-tokens` could rebind another tenant's token

- **Found by** reading [an earlier fix](repeated-incarnation-rebinds-foreign-token.md). Tests on machine images then reproduced it.
- **Symptom.** Two databases had one name and incarnation, and a token of one reached the copy of the other. Either a restore had imported the token before `cluster finalize`, or both histories ran at the same time.
- **Cause.** The command took a time within the life of the source as proof. An imported token has an issue time from another cluster, and concurrent histories share their times.
  The tombstone's creation time had only an upper bound, was not listed at version 7, and ended with the name's next creation.
- **Fix.** Each deletion records the creation time and the sequence numbers of its database in the catalog, at every cluster version, for the last 16 of a name. `IdentifyDatabase` returns them, and they
  decide for all of the cluster's tokens. The creation time must equal that of the source; for a restored source, the sequence numbers must match. Without a record, the call makes one from the tombstone.
  Without either, an issue time is no proof. In a backup, chains with different creation times are different databases, a time in the life of both is no proof, and a lost token does not follow a database that a later pass had.
- **It also fixes two omissions.** A token that is newer than the backup is kept at version 7, and after a restore that was [killed after its creation](repeated-restore-drops-tokens.md).
- **Rejected.** A mark in the imported record: `3fea47d4` has written none, and cannot decode one. A later issue time would let an old secret win over a rotation.
- **Cost.** One more catalog commit per group of deletions, concurrent with the last one, and about 80 bytes per deleted database. One call per restored database with tokens in the source's cluster.
  If an earlier release has deleted the source and the name was created again since, a backup without tokens lists that database's tokens instead of keeping them. So does a backup whose source has lost a token, or its rotation, but not its database.
- **Limits, by reading.** A gateway of `3fea47d4` lacks the call, so a restore through it [still takes the issue time](earlier-gateway-rebinds-imported-token.md). Concurrent histories are also not told apart
  if the creation time is unknown: the shard was lost, or a release up to `08ba9a9b` created the database or the backup.
- **Tests.** `token_imported_before_finalization_does_not_reach_the_copy_from_a_backup_without_tokens`, `imported_token_does_not_reach_the_copy_after_a_further_database_of_the_name`,
  `token_of_a_concurrent_history_does_not_reach_the_copy`, `stored_token_of_a_concurrent_history_does_not_reach_the_copy` and `token_issued_after_the_backup_is_kept_after_a_restore_that_has_bound_no_token`.
