# `restore --all` counted a database that its shard had lost as existing

- **Found by:** reading. A test on real processes then reproduced it.
- **Symptom:** After `force-recovery --accept-data-loss`, the command restored nothing for such a database, and exited with 0.
- **Cause:** It took the catalog's listing as proof of existence.
- **Fix:** After the restores it describes each skipped database. One that is not found counts as failed, with the command that deletes it, and the exit code is 1.
- **Rejected:** Deleting the record automatically. A deletion cannot be undone and ends the database's tokens, and `restore NAME` leaves it to the operator too.
- **Costs:** One description per skipped database, 256 at a time.
- **Limits:** A database whose shard has no leader, or whose description takes over 30 s, still counts as existing.
- **Test:** `restore_of_all_databases_fails_for_one_that_its_shard_has_lost`.
