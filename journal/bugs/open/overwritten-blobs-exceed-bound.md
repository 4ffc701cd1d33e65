# Overwritten large values take five times their size

Found by a model-run test. `tests/known-issues/overwritten-blobs-exceed-bound.py` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** C71, "values of 4 KiB or more take up to 1.7 x their size".

**Trigger:** plain use. A database of 100 MiB with values of 250 kB is written five times, with `memory_mib = 10000`.

**Expected and actual:** expected at most 170 MiB in `data/store`. It has 5.0 times the rows 90 s after the last write. Random overwrites of 191 MiB stayed at 1.9 to 2.7 times.
Blob files also raise the reserve by their size up to 1 GiB, so the disk loses that garbage twice.

**Repeats:** 2 of 2; control 0 of 2.

**Cause** (read, not shown): a blob counts as garbage only once a compaction has dropped its key. Level 0 is compacted at 16 files (`LEVEL_ZERO_FILE_COUNT`), each with up to 64 MiB of blobs,
and deeper levels by the size of their table files, which hold only keys. `select_due_span` considers tombstones, and not overwrites. So `select_file_count` sees no garbage.
The excess is up to 1 GiB in level 0, and by reading one more version of each row per deeper level.

**Fix:** compact the table files above the last level when the blob bytes that they refer to exceed a fraction of all blobs. That rewrites only keys. Otherwise state the real bound.
