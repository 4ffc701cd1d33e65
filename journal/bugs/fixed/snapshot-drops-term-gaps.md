# A snapshot or a truncation hid a loss of commits from `status`

Found by reading the code, as the remainder of the fix for voters that all start on machine images.

- **Symptom:** Voters resumed on images while the region of their remote watermark was silent. When it answered, `status` reported no loss if the leader had installed a snapshot since, or had truncated its log at cluster version 7.
- **Cause:** The evidence is the skip of terms between two entries. Only the Raft state kept it beyond a truncation, in a format that needed version 8, and no snapshot carried it.
- **Fix:** The apply stores each skip as a row of the shard outside every database. Snapshots copy it, also those of `3fea47d4`, which never decodes it. The Raft state's list is no longer written.
- **Cost:** About 50 bytes per skip, for the life of the shard.
- **Limits:** A replica has no row for a skip that it applied under `3fea47d4`. The loss itself remains, because the shard cannot wait for another region without limit.
- **Tests:** `loss_is_reported_by_a_leader_that_has_installed_a_snapshot`, `loss_is_reported_after_a_truncation_and_a_restart`, and the simulator's comparison of each store with its reference.
