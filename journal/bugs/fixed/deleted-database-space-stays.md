# The history of a deleted database stayed on the disk if it was under an eighth of the node's history

**Found by** model-run tests of storage.

**Symptom:** one of nine equal databases was deleted. None of its 50 MiB of history had returned after 70 s.

**Cause:** segments were rewritten only while over an eighth of the history was dead. Also, a deletion purged only those outcomes that shrank to a quarter.

**Fix:** each segment durably counts the records that were deleted rather than trimmed, and is rewritten once they exceed a twentieth of it. A rule per segment
needs no state to continue after a restart. A lower global threshold would have multiplied the rewrites under mixed retentions. Outcomes are purged if they shrink
to half; their ids must stay, so that none executes twice.

The first version took 46 s for 450 MiB. Removing the pauses between rounds did not help: the write pacer held the rewrites near 4 MiB/s.
Those of deleted records are now unpaced, and flushed at once. Rewrites also stop while a
snapshot retains their sources, where they could otherwise double the history.

**Cost:** a deletion, or the removal of a replica, rewrites up to 19 bytes of history per freed byte, which can delay the log's syncs meanwhile (not measured).

**Tests:** `deleted_database_with_a_twelfth_of_the_history_leaves_the_disk_also_after_a_restart`,
`rewrites_stay_within_the_reserve_while_a_snapshot_retains_their_sources` and `deletion_also_purges_small_outcomes`.
