# `backup --all` did not end while a follower added new, active databases to its location

Found while fixing [an omitted database](backup-omits-recreated-database.md), which caused it. With one creation every 2 s, the run still ran after 120 s. No release had it.

**Cause.** A run waited for every chain that another run began, because that could be of a database that was deleted before its start.

**Fix.** The run keeps the latest listed or deleted incarnation of each name from its first complete listing. It does not wait for a chain of a later incarnation, and still names it as lagging in its progress.

**Failed attempt.** Not waiting for any chain of another run revived deleted databases.

**Limit.** A cluster of version 7 lists no deletions, so there the run still waits. `tests/known-issues/follower-keeps-earlier-backup-running.py` shows that.

**Test.** `last_extension_waits_for_the_chain_of_another_process_unless_its_database_is_later`.
