# A second restore deleted a complete database on an intact shard

- **Found by:** a model-run test of disasters, on real processes.
- **Symptom:** The catalog lost the end of a restore. While the shard was down, `restore` took the database for incomplete and deleted it at that revision. The deletion took effect when the shard returned.
- **Cause:** If a shard was beyond a pending deletion, the catalog raised the deletion's revision, which voided the caller's condition.
- **Fix:** The catalog adopts the shard's state, and the caller gets `conflict`. Each node also forgets the deletion, because it would otherwise fence every request to that database.
- **Test:** `rollback_at_every_step_of_a_restore_keeps_the_complete_database`.
