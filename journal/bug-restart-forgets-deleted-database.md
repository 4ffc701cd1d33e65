# A restart just after the deletion of a database keeps its rows on the disk

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/restart-forgets-deleted-database.py` shows it.

**Class:** other promise.

**Trigger:** a disk is at its reserve. The operator deletes one of three equal databases, and the node is restarted with SIGTERM 2 s later.

**Expected:** the database's 54 MiB, a third of the store, return within seconds.

**Actual:** 0 MiB have returned after 70 s (3 of 58 MiB with `--small-values`). Only a compaction that later writes cause would free them, but the disk is at its reserve and refuses growth. The database cannot be deleted again.

**Cause:** `RocksStore::record_deleted_range` in crates/kuroshio-rocksdb/src/reclamation.rs keeps `deleted_ranges` and `deleted_blob_bytes` only in memory. At the reserve the deletion is flushed within 500 ms, so a restart does not replay it, but `reclaim_garbage` starts only 3 to 6 s later. By reading, the window lasts until the compaction ends, which takes long for a large database. The comment of `finish_upgrade` names the limitation, and handles it only for the upgrade.

**Repeats:** 2 of 2 runs with large values, 1 of 1 with small ones. Controls (no restart): 51 and 61 MiB return in 7 to 8 s, exit 0.

**Same mistake elsewhere (by reading):** the space of a removed replica, of a database that moved away, and of the data that a snapshot replaces.

**Suggested fix:** store each deleted range in the write batch of its deletion, remove that record after its compaction, and load the records at the start. Or derive the ranges from the range tombstones of the table files.
