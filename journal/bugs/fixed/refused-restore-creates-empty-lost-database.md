# A refused `restore` turned a lost database into an empty one that served clients

- **Found by:** a model-run test on real processes.
- **Symptom:** After a shard had lost a database, `restore` exited with 1, but the database then existed, empty, and took commits. So did a creation that was bound to any later incarnation, which [an earlier fix](request-trusts-record-after-catalog-loss.md) had introduced.
- **Cause:** The repair of a missing database checked only the placement of the request.
- **Fix:** `authorize_repair` also refuses a load of a complete database, and an incarnation above the one that a description names. The operator deletes the name first.
- **Rejected:** Deleting the record for the load. The disks that have the database may yet return.
- **Costs:** Before cluster version 8, a restore also needs `db delete` if the catalog has lost the deletion, because the shard does not report its tombstone.
- **Tests:** `load_does_not_create_a_database_that_its_shard_has_lost`, `creation_of_another_incarnation_does_not_create_a_database_that_its_shard_has_lost`.
