# `backup NAME` recorded no deletion that preceded its start

Found by reading, in a model-run test of the fixes to backups. It failed, and `restore` then returned the end of the backup without saying that commits were missing.

**Cause.** Only a running reader recorded deletions, and the run failed on the description of its source.

**Fix.** If the same cluster lists the deletion of the backup's database, the run starts the reader, which records it and fails.

**Test.** `backup_of_one_database_that_starts_after_its_deletion_records_it`.
