# During a cut between regions, a deletion skipped the wait for backups, or stopped the commits

- **Found by:** model-run tests on real processes.
- **Symptom:** A deletion through another region discarded 63 commits that a healthy follower in the cut-off home region lacked. A deletion that was repeated within the cut-off region refused 261 of 294 commits, and deleted nothing.
- **Cause:** `wait_for_backups` could not fail. Without an answer of the shard, the catalog recorded the deletion, and the shard performed it after the cut. It also closed the database from the cached record, although no deletion could follow without the catalog.
- **Fix:** It reads the record from the catalog first, and fails if the shard is silent for the timeout. The backups' timeout counts from the shard's last silence, within 20 s in total.
- **Costs:** Each deletion makes one more read of the catalog. One whose shard has no quorum got `unavailable` before too, but completed by itself later; now it must be repeated.
- **Limits:** [A cut right after the wait](../open/delayed-deletion-outlasts-closure.md).
- **Tests:** `deletion_does_not_begin_while_its_shard_is_cut_off`, `deletion_without_the_catalog_stops_no_commit`.
