# One of two backups that created a location at once failed

Found by model-run fault tests of backups. **Cause.** The run that lost the conditional write of `origin.json` gave up.

**Fix.** It opens the location again, and extends the other's backup. Its own subdirectory stays unused.

**Test.** `runs_that_create_one_location_at_once_extend_the_same_backup`.
