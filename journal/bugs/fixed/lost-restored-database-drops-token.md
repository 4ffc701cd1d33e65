# `restore --keep-tokens` dropped the tokens of a restored database that its shard had lost

- **Found by:** a model-run test on real processes. It was a regression of [the skip of a lost database's numbers](creation-of-lost-database-fails-and-repeats-numbers.md).
- **Symptom:** After `force-recovery --accept-data-loss`, `db delete` and `restore --keep-tokens`, the tenant's token got 403, if the database had an `initial_sequence` above 0.
- **Cause:** The deletion added 2^32 to `initial_sequence` before it recorded the database's identity. The backup's numbers were lower, so it counted as that of another database.
- **Fix:** The identity is built first, and only the tombstone gets the higher value.
- **Limits:** If the write of the identity fails, the tombstone supplies the higher value, and the restore warns that it drops the tokens.
- **Test:** `identity_of_a_database_that_its_shard_has_lost_has_its_initial_sequence`.
