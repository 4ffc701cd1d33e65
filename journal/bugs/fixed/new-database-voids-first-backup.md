# A database that was created during a first `backup --all` left no time that `restore --all --time` accepted

Found by a model-run test of [the omission of new databases](new-databases-keep-backup-running.md), which caused it. No release had it.

**Cause.** An omission stops the time up to which the backup lists all databases. That time preceded the first points of the later scans.

**Fix.** A run without `--follow` repeats its extension while an open chain cannot be restored at the reported time. A repetition adds the omitted databases.
It copies the first database of a name from its feed alone, if that is under a minute old. Such a chain starts at the creation, so it needs no further repetition, at any rate of creations.

**Rejected.** Omitting databases only after the first scans: under constant creations, each added scan starts after the next creation.

**Costs and limits.** One more pass, and the scans of the added databases. Beside another run that begins chains, it repeats only once. A run gives up after 4 repetitions. That needs wrong clocks, or active databases that need a scan and appear during every repetition.

**Test.** `reported_time_of_a_first_backup_is_restored_although_databases_keep_appearing`.
