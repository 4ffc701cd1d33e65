# `restore` did not wait for an unmounted directory

Found by reading, in a model-run test of the fixes to backups. It failed and deleted its copy, against the manual.

**Cause.** Only a location that was open for writes told a missing volume from a missing file.

**Fix.** Reads use the same check.

**Test.** `restore_waits_for_a_directory_that_is_unmounted_during_it`.
