# `restore --keep-tokens` dropped the tokens of a database whose creation time had changed

- **Found by** a model-run test of [the comparison of creation times](imported-token-reaches-copy-of-lost-database.md).
- **Symptom.** The command warned, and the tenant got 403. Either the shard had lost the database and a repeated `db create` had created it again, or it had been created under a fast clock.
- **Cause.** The command took a different creation time as proof of another database. But a shard sets that time again after a loss, and both it and the backup lower it after a correction of the clocks.
- **Fix.** A chain stores the catalog's id of its database, and an equal id in the cluster identifies the source. The id contains the time of its allocation, so another history does not repeat it.
  A gateway lists it only for the first database of a name, because later ones share it, and only if its time is at most a minute before the creation, because that time stands still after a correction of the clocks.
- **Rejected.** A tolerance, or the issue times as a fallback. Each would accept the tokens of a concurrent history.
- **Cost.** About 30 bytes of the manifest for each chain. No new format version: the log does not have the id, and an earlier release removes it from the manifest.
- **Limits.** Without the id, [the creation time still decides](../open/creation-time-without-id-drops-own-token.md).
- **Tests.** `token_is_kept_after_a_lost_shard_has_created_its_database_again`, `token_of_a_database_that_was_created_under_a_fast_clock_is_kept` and `only_the_id_of_a_first_database_with_its_own_time_is_unique`.
