# After a loss that no watermark showed, a returning node deleted the last copy of commits

- **Found by:** reading, as the remainder of [the fix for replaced nodes](replaced-node-deletes-lost-commits.md), and then reproduced among the replica's scenarios.
- **Symptom:** A quorum resumed on machine images with `--accept-data-loss`, and the absent node returned unerased. It deleted the lost commits that it had appended but did not know to be committed.
- **Cause:** No watermark showed the loss, so the term rose by 1,024 to 4,096, as in a restart of a whole cluster with one region. An uncommitted tail is ordinary after such a restart.
- **A wrong argument:** The bug stayed open because the returning node has the same disk and the same messages in both cases. But the voters know the difference, and can put it in the term.
- **Fix:** A restarted replica that accepts a loss while a node is absent skips 2^22 further terms. A returning node treats that like the 2^32 of a proven loss, and keeps each write that the leader lacks.
  No database skips sequence numbers or trims its feed, and no message or format changes.
- **Tried first:** The same after every override with an absent node. Then a node with an uncommitted entry no longer rejoined after `--confirm-current-disks`, which loses nothing on current disks. Three scenarios failed.
- **Costs:** After `--accept-data-loss`, an absent node with such an entry stays unready in every shard that waited for it, until it is erased. The runbook says to erase it anyway.
  Ordinary restarts cross a multiple of 2^22 once in about 1,600 times, with the same effect. Several hundred such overrides of one shard add up to 2^32, and trim its feeds once.
- **Limit:** If the operator wrongly confirms images as current, the node still deletes those entries.
- **Tests:** `replaced_follower_keeps_a_commit_that_images_have_lost_and_it_had_only_appended`. Three scenarios that need an override without a loss now use `force_recovery`.
