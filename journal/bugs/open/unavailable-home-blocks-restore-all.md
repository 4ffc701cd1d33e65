# One database whose home region is down keeps all others of `restore --all` incomplete for 30 minutes

Found by a model-run test. `tests/known-issues/unavailable-home-blocks-restore-all.py` shows it. No fix has been tried.

**Kind:** hang.

**Promise:** K16, "One unavailable database delays no other". That sentence is in the section on all databases, and its neighbors speak of `backup`. K17, `restore --all` names the databases that it cannot restore, and restores the others.

**Trigger:** an ordinary fault: one region of the target cluster is down, and is the home of one database of the backup. That database has events in at least three feed files.

**Expected and actual:** the 10 databases of a running region should be restored within seconds, as in the control. None is after 60 s. With `--timeout-s 60` they finished when that timeout ended, and the default is 30 minutes. By reading, each group of 256 databases that has such a one waits that long, four groups at a time. For 60,000 databases that is over a day.

**Repeats:** 4 of 4; control passes 6 of 6.

**Cause (read):** `Restorer::distribute_events` sends the events of a group in order, through channels of capacity 1. The restore of the unavailable database waits in `Load::begin_load` and receives nothing, so the sender blocks for the whole group.

**Fix:** remove a database from its group when its channel stays full, and restore it in a later group. Forming groups by home region would also limit the effect.
