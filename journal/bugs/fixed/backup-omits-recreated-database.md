# `backup --all` succeeded without a database that was recreated before its start, or without ending a deleted one

Found by a model-run test of the fixes of [new databases](new-databases-keep-backup-running.md) and [overlapping runs](overlapping-backups-restart-scans.md), which caused it. No release had it.

**Symptom.** The backup and `restore --all` exited with 0, and the database was missing or revived. It took an earlier run's delayed scan of the deleted database,
or a cluster of `3fea47d4` whose first listing had no head for the name.

**Cause.** The last extension took any name without a cursor for a new one, although a later listing removes the cursor of a deleted predecessor.
And a pass stayed current after another run had stored a chain that the pass did not end.

**Fix.** The reader keeps the names and confirmed incarnations of the listing, and omits only what that listing proves to be later. A pass is not current
if another run has meanwhile changed a name whose records do not end with a deletion, and the run waits for every such name.

**Cost.** A run beside a follower waited for new databases again, until [a later fix](follower-keeps-backup-running.md).

**Tests.** `backup_has_a_recreated_database_although_another_run_stores_its_predecessor`, `backup_ends_the_chain_that_another_run_stores_for_a_deleted_database`,
`pass_is_not_current_after_another_process_has_begun_a_chain`. The case of the earlier cluster was checked only with a script.
