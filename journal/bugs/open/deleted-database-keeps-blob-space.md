# A deleted database with large values keeps over half of its space

Found by a model-run test. `tests/known-issues/deleted-database-keeps-blob-space.py` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** C43, "A deleted database's space returns in seconds if it was a tenth of the node's data".

**Trigger:** plain use. Two databases write values of 4 KiB or more at the same time, so they share blob files, and those exceed 1 GiB. The disk reaches its reserve, and the operator deletes the database that has 11%.

**Expected and actual:** expected 294 MiB back. 122 MiB return within 10 s, and 172 MiB are still used after 150 s.
Above the reserve, even the first part took 95 s, because the rewrite is paced. By the same arithmetic, a store of 8 GiB or more returns only about an eighth of such a database.

**Repeats:** 2 of 2, with 172 and 186 MiB left; control 0 of 2.

**Cause** (read, not shown): one collection rewrites at most 1 GiB, or an eighth of the blob files (`compute_collection_bytes`). `select_file_count` in `kuroshio-rocksdb/src/blob_files.rs` then compares ten times the *remaining*
deleted bytes with *all* live bytes, including the files that it has just rewritten. The remainder is below a tenth, so no second collection starts.

**Fix:** compare the benefit with the cost of the files that still have deleted blobs, or finish a series of collections once it has begun. Suspend the pacing for deleted ranges, as the history does.
