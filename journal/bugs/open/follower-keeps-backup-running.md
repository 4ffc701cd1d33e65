# `backup --all` does not end while a follower adds new, active databases to its location

Found while fixing [an omitted database](../fixed/backup-omits-recreated-database.md). `tests/known-issues/follower-keeps-backup-running.py` shows it.

- **Symptom.** With one creation every 2 s, the run still ran after 120 s, and ended 8 s after the last creation. The backup is correct. A run that has the location to itself ends.
- **Cause.** A run waits for every chain that another run begins, because that may be of a database that was deleted before its start.
- **Failed attempt.** Not waiting for those chains revived deleted databases. A fix must prove from the listed deletions that the chain's database is later than the run's first listing.
