# A followed backup did not read the feed before its first report

Found by model-run tests of backup and restore. An outage of the location at the start outlasted the feed's retention, and ended
the backup.

**Cause.** Each phase had its own reader, and none ran while the first manifest write was retried.

**Fix.** One reader task runs from the start to the end. If the manifest is not read within 500 ms, the reader starts at the
oldest retained event, and the pages before the backup's end are dropped later.

**Tests.** `followed_backup_buffers_the_feed_if_the_store_fails_at_its_start`.

**Costs and limits.** In that case, events that the backup already has count toward the 256 MiB.
