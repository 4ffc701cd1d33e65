# The automatic move of a busy database takes its nodes to the disk reserve (KN-30)

Found by a model-run test. `tests/known-issues/move-fills-disk-to-reserve.py` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** O10 and C33: a hot database gets its own shard, and a move "pauses commits for about one round trip". C36: other databases are not refused.

**Trigger:** plain use, scaled down. Three nodes have disks of 1,000 MiB. A database with 400 kB of rows and a feed of 90 MiB overwrites them at 3 MiB/s, below the move's limit of 4 MiB/s. Placement finds it hot.

**Expected and actual:** without the move, the disks stay 415 MiB above the reserve. With it, they reach the reserve 30 s after its start, while it still runs, and an unrelated database gets `disk_full`.

**Repeats:** 3 of 3; control 0 of 1.

**Cause** (read, not shown): the copy follows the growing end of the feed (`ChunkRead::read_page`), so it gains only the difference of the two rates. Until it ends, each written byte is also kept in the source's move log,
and in the target's feed, whose trims arrive only with the log. `estimate_stored_bytes` counts neither, and `MoveDriver::should_abort` tests only 16 GiB of log and 60 s without progress.

**Fix:** end the copy of the feed and the request records at the sequence number where the move log begins, because the log has the rest. Trim the acknowledged move log.
Abort an unsealed move when a member of either shard nears its reserve.
