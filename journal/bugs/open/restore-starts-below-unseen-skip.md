# A restore starts below a source whose skip it cannot see

Known from [the fix for deleted sources](../fixed/restore-starts-below-deleted-source.md). `restore_in_another_cluster_starts_above_a_skip_after_its_backup` shows it.

- **Symptom.** A restored database accepts a loss after its backup's end, and so leads the clock by 72 minutes. A restore within that time has lower numbers, if the source is unavailable or in another cluster.
- **No fix is possible,** because nothing that the restore reaches has the skip. A fixed margin does not help: the source got the same margin from its own restore. The source's feed positions are still refused by their history.
