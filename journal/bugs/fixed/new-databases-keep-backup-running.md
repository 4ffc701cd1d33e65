# `backup --all` never ended while new, active databases kept appearing

Found by a model-run test of backup and restore. It still ran after 120 s with one creation every 2 s.

**Cause.** The run waited for every cursor, also those of databases that were created after its start. An active one completes its scan only in the next pass, which listed another.

**Fix.** After the first complete listing of its last extension, a run omits new names, and its progress keeps the catalog time of that listing.
Reporting the new names as lagging was rejected: `restore --all` would then fail after a successful backup.

**Test.** `backup_ends_while_active_databases_keep_appearing_and_is_restored_without_an_error`.
