# After a loss that no watermark shows, a returning node can delete the last copy of commits

- **Found by:** reading, as the remainder of [the fix for replaced nodes](../fixed/replaced-node-deletes-lost-commits.md), and then reproduced among the replica's scenarios.
- **Symptom:** A quorum resumes on machine images with an override, and the absent node returns unerased. It deletes the lost commits that it had appended but did not know to be committed.
- **Cause:** No watermark shows the loss, so the term rises by 1,024 to 4,096, as in a restart of a whole cluster with one region. An uncommitted tail is ordinary after such a restart.
- **Not fixed:** The returning node has the same disk and the same messages in both cases. Keeping the log would leave a node unready after an ordinary restart and repair.
  Raising the term by 2^32 for every `--accept-data-loss` would trim the feeds of all intact shards that the command overrides. Both were rejected by reading.
- **Test:** `replaced_follower_keeps_a_commit_that_images_have_lost_and_it_had_only_appended`, an expected failure.
