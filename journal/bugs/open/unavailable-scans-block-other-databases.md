# A region that fails during the first pass of `backup --all` stops the scans of all other regions

Found by a model-run test. `tests/known-issues/unavailable-scans-block-other-databases.py` shows it. No fix has been tried.

**Kind:** hang; available databases get no backup.

**Promise:** K16, "One unavailable database delays no other".

**Trigger:** an ordinary fault: one of three regions fails while 900 small databases are scanned. Every new location begins with such a pass, which takes minutes for a fleet.

**Expected and actual:** the 600 databases of the running regions serve reads, and should be backed up. In the control, where the region is down from the start, that takes 7 s. With the trigger, the backup stored 62 pages in its first 2 s, and none in the next 60 s. 1 of 15 sampled databases could be restored. The warnings count only the 300 unavailable ones.

**Repeats:** 4 of 4; control passes 4 of 4.

**Cause (read):** `Scan::copy_page` holds one of the 64 `page_permits` while its read is retried for `--timeout-s` (30 minutes). Each scan has 2 to 8 such reads, so 8 to 32 databases of a failed shard take all permits. `Reader::update_cursor` cancels the fetch of a database without a head, but not `chain.scan.task`. Deletion checks need the same permits.

**Fix:** release the page and scan permits of a database whose head is missing, by suspending or cancelling its scan. Or hold a permit only for one attempt, and limit the permits of one shard.
