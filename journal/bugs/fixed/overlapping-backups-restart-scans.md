# Two runs of `backup --all --follow` on one location restarted each other's scans without end

Found by a model-run test of backup and restore. After 120 s, 13 scans had not finished one database.

**Cause.** A `Begin` removes the name's unfinished chain. The other run adopted it, replaced its whole reader, and began the name again.

**Fix.** A run replaces only the cursors of the names that the other has begun, completed or ended, and filters the records that it had queued for them. It waits for another's scan while that stores pages.
The timeout is 10 s, and doubles when a run loses a scan that had lasted that long. The meaning of the records is unchanged.

**Cost.** After a crash, an unfinished scan starts again 10 s later.

**Failed attempt.** At first any filtered record made a pass void, and a recreated name stayed required. Beside three followers and constant recreations, a run then took 112 s and more, and then at most 12 s. That relaxation [lost databases](backup-omits-recreated-database.md), so only the deletions of another run now leave a pass current.

**Tests.** `overlapping_runs_finish_a_scan_that_outlasts_their_passes`, `pass_stays_current_only_if_its_removed_events_are_of_a_deleted_database`.
