# `restore --all` counted a database of a retired region as existing

- **Found by:** a model-run test.
- **Symptom:** After `retire-region --accept-data-loss`, the command restored nothing for a lost database, and exited with 0.
- **Cause:** Only `database_not_found` counted as a loss. The description of such a database succeeds, without a leader or replicas.
- **Fix:** A description without replicas also counts, and the error advises a restore under a new name.
- **Limits:** A database with an unfinished move counts as existing, since the other shard may still keep it.
- **Test:** `restore_of_all_databases_fails_for_one_of_a_retired_region`.
