# Creations of databases ignore the disk reserve, fill all disks, and a deletion then frees nothing

Found by a model-run test. `tests/known-issues/database-creation-fills-disk.py` shows it. No fix has been tried.

**Kind:** crash and hang.

**Promise:** C68, "Every writer reserves its disk space first ... Only a foreign file leaves under 1 MiB"; C43, a deleted database's space "returns in seconds".

**Trigger:** plain use at a full disk, without a foreign file. Disks of 200 MiB are at their reserve, with 105 MiB free, and refuse growth. Bulk creations continue. Each name takes about 650 bytes per node.
A larger reserve needs proportionally more names, or a foreign file.

**Expected and actual:** expected `disk_full` at the reserve. All 120,000 to 180,000 creations succeed, until under 1 MiB is free or a node exits with `ENOSPC` in a flush.
Deleting the database that holds 40% of the disk then answers 200, but frees nothing in 45 s.

**Repeats:** 4 of 4, under 1 MiB each time; control 0 of 2. One further run, with longer names, had the exit.

**Cause** (read, not shown): `DiskShare::try_reserve` admits every bundle of a system database with `DiskPriority::Log`, and ignores the followers.
`sequence_control` creates descriptors without any priority, and `data/catalog` has no reservation (KN-32 names only that part).
Once a flush or an entry no longer fits, the deletion cannot be applied and flushed.

**Fix:** give catalog writes that add records (creations, tokens) the priority `Growth` of every member. Keep `Log` for deletions, revocations and placement. Reserve the catalog file and its rewrite.
