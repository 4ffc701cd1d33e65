# A restart just after the deletion of a database kept its rows on the disk

**Found by** model-run tests of storage.

**Symptom:** a node at its disk reserve restarted 2 s after the deletion of a third of its data. No space had returned after 70 s.

**Cause:** the deleted ranges that await a compaction, and the size of their blobs, were only in memory. A flushed deletion is not replayed.

**Fix:** each write batch with a range deletion also stores that list, whose length is bounded. A range stays in it until its compaction has ended. This
covers removed replicas, moved databases and replaced snapshots too. Ranges that an earlier release has already forgotten still wait for RocksDB's own compactions.

**Test:** `deleted_range_leaves_the_disk_after_a_restart`.
