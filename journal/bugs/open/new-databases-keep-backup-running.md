# `backup --all` never ends while new, active databases keep appearing

Found by a model-run test. `tests/known-issues/new-databases-keep-backup-running.py` shows it. No fix has been tried.

**Kind:** hang.

**Promise:** K1 and K14: a run needs only the commits "acknowledged before it started". K2, `--follow` ends with one more extension on SIGTERM.

**Trigger:** plain use, without a fault. Two regions are 150 ms apart. One database is created every 2 s, and commits about 30 times per second for 6 s.

**Expected and actual:** the command should end within a few passes, as it does in 4 s with the same load on existing databases. It still runs after 120 s, prints nothing, and ends as soon as the creations stop. By reading, `--timeout-s` does not apply, `--follow` never reaches its first report, and a later SIGTERM fails after 120 s.

**Repeats:** 4 of 4, and 2 of 3 at half the commit rate; control passes 3 of 3.

**Cause (read):** `Reader::report_progress` sets `current_at` only if every cursor has reached a head, also those of databases that were created after the start. An active database has committed between its listing and its scan, so it completes only in the next pass, which lists another new one. `Backup::extend_to_present` therefore never sees `current_at`.

**Fix:** count a cursor as current at the start of the last complete listing that lacked its name, since it then had no commit. Report such names as lagging, and let `restore --all` skip them at the end of the backup.
