# Deleting a small database below the disk reserve stopped every node

**Found by** model-run tests of storage, after [the history began to rewrite for small deletions](deleted-database-space-stays.md).

**Symptom:** with 119 MiB of a reserve of 343 MiB free, deleting 6% of the history filled all three disks. The nodes exited and could not start.

**Cause:** the history wrote up to eight copies before it removed a source, and never read the free space. At a start, RocksDB needed space before the
history had removed its incomplete copy.

**Fix:** history rewrites, log relocations, range compactions and blob collections start only if their copy fits (`compute_max_copy_bytes`). With too little space
for both, RocksDB and the history reclaim in turn. A start removes incomplete segments first. The history's copies now count against its part of the reserve, as RocksDB's
do, so that they cause no `disk_full`.

A review found a related fault: once a snapshot retained the sources of eight copies, all rewrites stopped, and trimmed events accumulated. The limit now applies
only to the segments that a snapshot retains.

**Cost:** deleted data whose rewrite does not fit stays on the disk. **Limit:** the output of a range compaction is an estimate.

**Tests:** `rewrites_use_only_the_free_space`, `copies_count_against_the_reserve_until_their_sources_are_removed`,
`snapshot_does_not_stop_the_rewrites_of_later_segments`, `relocation_waits_until_the_disk_has_space_for_the_copies`,
`deleted_range_stays_pending_until_its_compaction_fits_the_free_space`, `one_collection_fits_the_free_space` and
`node_starts_on_a_disk_that_an_incomplete_history_segment_has_filled`.
