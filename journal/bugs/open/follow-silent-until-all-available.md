# `backup --all --follow` prints no report and skips its last extension if one database is unavailable at its start

Found by a model-run test. `tests/known-issues/follow-silent-until-all-available.py` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** K14, `--follow` "prints a report" every 4 s, with the `lagging_count` on which operators must alert. K2, it appends "once more on SIGINT or SIGTERM". K16, "One unavailable database delays no other".

**Trigger:** an ordinary fault: the follower is started or restarted while one shard is down.

**Expected and actual:** reports with `lagging_count` 1 should appear, and a commit to an available database just before SIGTERM should be in the backup. Standard output stays empty for 40 s, SIGTERM kills the process at once, and the commit is missing. If the shard fails after the first report, both work.

**Repeats:** 4 of 4; control passes 4 of 4.

**Cause (read):** `run_backup` in `data/transfer.rs` installs the signal handlers, prints reports and applies `--interval-ms` only after `Backup::create_or_extend_all` has returned. That waits in `extend_to_present` until every database is current, without a time limit under `--follow`. The same holds during the whole first scan.

**Fix:** for `--all --follow`, enter `follow_feed` as soon as the manifest is open, and count the unfinished databases as lagging.
