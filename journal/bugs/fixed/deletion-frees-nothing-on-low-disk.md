# On a nearly full disk, deleting a quarter of the data returned no space

- **Found by** model-run tests of the [check for space](deletion-fills-low-disk.md), whose cost it was.
- **Cause.** With 70 MiB free, the live records of no history segment fit in `compute_max_copy_bytes`.
- **Fix.** The dead records of such a segment are deallocated in place, once the index without them is durable and no earlier snapshot
  exists. The format is unchanged. A rewrite in parts was not built, because it frees nothing before its last part.
- **Limit.** It needs a file system that punches holes, as ext4, XFS, btrfs and tmpfs do.
- **Tests.** `deletion_is_deallocated_on_a_disk_without_space_for_a_rewrite`,
  `deallocation_alters_no_snapshot_and_no_state_after_a_crash`, `deallocation_frees_the_blocks_of_a_real_file`.
