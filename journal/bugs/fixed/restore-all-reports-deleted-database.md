# `restore --all` reported a database that was deleted during the run as lost

- **Found by:** a model-run test. It was a regression of `fa84d80f`.
- **Symptom:** The command exited with 1 and advised `db delete`, which would have deleted a later database of that name.
- **Cause:** It listed the names before the restores, described them afterwards, and counted every `database_not_found` as a loss.
- **Fix:** A database counts as lost only if the catalog lists it between two descriptions that show the same loss, with the same next incarnation.
- **Rejected:** A second listing alone. Its records have no incarnation in the client, so a deletion and a creation in between would look like a loss.
- **Costs:** If a description shows a loss, one more listing, and one more description of that database.
- **Test:** `database_that_is_deleted_during_a_restore_of_all_databases_is_not_lost`.
