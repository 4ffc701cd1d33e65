# A small bundle of patches or claims gets `disk_full` on an empty disk

Found by a model-run test. `tests/known-issues/patch-bundle-refused-on-empty-disk.py` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** C42, growth gets `disk_full` "below any reachable replica's disk reserve"; C68, a bundle reserves "4 x its size"; A14, 1,000 mutations. The manual names a worst case only for `delete_range`.

**Trigger:** plain use on a small disk. 1,000 patches of 10-byte documents need 1.05 GB of unreserved space. 1,000 claims with `count` 1,000 on empty queues need 8.5 GB.

**Expected and actual:** expected `committed`. The answer is a retryable 503 `disk_full` with 999 of 1,000 MiB free, or 7,999 of 8,000, and no retry can succeed. The same mutations commit in 20 bundles.

**Repeats:** 2 of 2; control 0 of 2.

**Cause:** `Mutation::get_footprint` bounds each patch by `MAX_VALUE_BYTES`, and each claimed entry by `MAX_KEY_BYTES`. `Bundle::compute_max_feed_bytes` adds these bounds,
although one bundle may patch or claim only 1 MiB (A15). The sizes in the messages equal these sums.

**Fix:** limit the sums by the bundle's own limits, and use the database's `RowBounds` for claims.
