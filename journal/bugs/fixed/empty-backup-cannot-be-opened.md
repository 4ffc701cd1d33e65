# A released backup of an empty database could be neither restored nor extended

Found by model-run tests of the tools. Both commands failed with `cannot read ID/feed-0000000000`.

**Cause.** Release `46e4bfa` creates the subdirectory with the first object. Since [the fix for unmounted volumes](backup-volume-remount.md),
the search for uncounted objects, and every write, required it.

**Fix.** A backup whose manifest counts no object may lack the subdirectory, and an extension creates it. Both steps hold the manifest
open, so an empty mount point is not taken for such a backup.

**Test.** `only_a_backup_without_objects_may_lack_its_subdirectory`, for both format versions.
