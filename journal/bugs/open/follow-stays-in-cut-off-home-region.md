# `backup NAME --follow` stays in the cut-off home region of a region-survivable database

Found by a model-run test. `tests/known-issues/follow-stays-in-cut-off-home-region.py` shows it. No fix has been tried.

**Kind:** hang; the backup stops while the database commits.

**Promise:** K4 and O28, "With a cluster file and no `--region`, they continue through another region".

**Trigger:** an ordinary fault. The home region of a database with `survive = "region"` is cut off from the other regions, and the command reaches all nodes. The database elects a leader elsewhere, and keeps committing.

**Expected and actual:** the follower should store the commit through another region, as it does when the home's nodes are killed. It is missing after 60 s, and the follower repeats "the cluster has not served 1 of the databases". Once the feed is trimmed, the backup needs a new location.

**Repeats:** 4 of 4; control passes 5 of 5.

**Cause (read):** `Connection::send_request` searches for another region only after `FAILOVER_DELAY` (3 s) without an answer. The cut-off gateway answers `ListHeads` sooner, with success and no head, because `fetch_heads` gives up after `HEAD_TIMEOUT` (2 s). `Reader::update_cursor` only sets `failing_since`. The fix for `all-databases-stay-in-cut-off-region` must cover this path too.

**Fix:** run `select_region` whenever a database has had no head for `FAILOVER_DELAY`.
