# A list of a ranked set during its purge reported damage

- **Found by** a model-run test of backups and ranked sets. No release had it.
- **Symptom.** After `purge_range` of a set of 20,000 members, up to 4% of the lists got `conflict` until the removal had ended.
- **Cause.** The test for member rows without a root combined the applied rows with the read's purges, which may be later. Such a purge no longer covers the
  member rows that only the overlay has removed, and still hides the root.
- **Fix.** A positive result is confirmed with the purges and the time of the store's own descriptor.
- **Rejected.** Skipping the test for results from the overlay: a damaged set would list as empty whenever its database has unapplied commits.
- **Cost.** One descriptor read and one scan, only after a positive result.
- **Test.** `removed_set_is_empty_before_and_after_the_apply`, with a purge of the tree and a deletion of the members in one bundle.
