# An accepted loss hid a whole database that the resumed disks held

- **Found by:** a model-run test of disasters, on real processes.
- **Symptom:** A region resumed from images from before a move within it. The database was not found, and `select-copy` refused the complete copy on its former shard.
- **Cause:** A stray copy counted only if a move had brought it there.
- **Fix:** If the routed shard lacks the database, the catalog routes to the copy. `select-copy` takes any active copy. See [the comparison of copies](../../decisions/lineages.md).
- **Test:** `copy_on_the_resumed_source_serves_if_the_target_has_lost_the_database`.
