# A restore started below a deleted source that had skipped numbers

Found by reading the limits of [an earlier fix](restore-starts-below-live-source.md).

**Cause.** Only a description of the source showed its skips.

**Fix.** The restore also takes the source's last number from the listed deletion, and from the backup's later chains and deletions, which works in any cluster.

**Cost.** One more request, beside the description. [A skip that neither the backup nor the cluster shows](../open/restore-starts-below-unseen-skip.md) remains.

**Tests.** `restore_starts_above_a_deleted_source_that_has_skipped_numbers`, `restore_in_another_cluster_starts_above_the_skip_that_its_backup_has_seen`.
