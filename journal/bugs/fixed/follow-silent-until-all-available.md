# `backup --all --follow` printed no report and skipped its last extension if a database was unavailable at its start

Found by a model-run test of backup and restore. SIGTERM killed it at once.

**Cause.** The signal handlers and the reports began only once every database was current.

**Fix.** The follower starts as soon as the manifest is open and its objects are checked. It delays its first report by at most 16 s, so that this normally still describes a current backup.

**Test.** `region_that_fails_at_the_start_of_a_backup_delays_no_other`.
