# Two runs of `backup --all --follow` on one location restart each other's scans without end

Found by a model-run test. `tests/known-issues/overlapping-backups-restart-scans.py` shows it. No fix has been tried.

**Kind:** hang; a database never gets a backup, and the location fills.

**Promise:** K2, "Runs on one location may overlap". K15, a new database is scanned.

**Trigger:** plain use: two followers, and a database whose scan lasts longer than about two passes (8 s), while another database commits. The script slows the object store, so that 14 MB suffice.

**Expected and actual:** one run backs the database up in about 25 s. With two, it cannot be restored after 120 s. By then 13 scans have left 149 MiB of pages that no manifest names. Neither run prints a warning.

**Repeats:** 4 of 4; control passes 4 of 4.

**Cause (read):** each run writes `Record::Begin` for the name, which removes the other's `Scanning` chain (`Manifest::apply_record`). The other adopts that object, so `Backup::adopt_objects` replaces its reader and aborts all its scans. `Reader::new` gives a `Scanning` chain no cursor, so the new reader begins the name again, and aborts the first run in turn.

**Fix:** let a `Begin` leave other unfinished chains of the name alone, and let the first `Complete` win. Or let a run wait while another's `Scanning` chain still gets records. Restart only the cursors of the affected names.
