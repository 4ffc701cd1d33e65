# A replaced node deleted lost commits if it saw no sign of the override

- **Found by:** a model-run test of [the fix for returned followers](returned-follower-drops-its-last-commits.md).
- **Symptoms:** Two voters resumed from old disks with `--accept-data-loss`, and repair replaced the third. It returned unerased, deleted the only copy of 100 acknowledged commits, and became ready,
  - if a former voter that had left the shard answered it first, or
  - if the two voters ran on images of their machines.
- **Cause:** A retired replica deleted its data unless it had evidence of an override. A quorum begins no generation, so the only evidence was a rise of the term by 2^32.
  A tombstone answers with term 0, and without a watermark that shows the loss the term rises by at most 4,096.
- **Fix:** A retired replica now needs evidence that the shard continues its log (`retained_data.rs`).
  - At cluster version 7, that is a notice from a voter of the committed membership, whose term shows no accepted loss.
  - At version 8, the notice must have the term of the replica's last entry, as in most drains. Otherwise the leader must confirm its last committed entry, with the test that a `Join` passes.
  - `HistoryConfirmation` (version 8) names the entry, because the replica may learn of an accepted loss after its query, and then needs a later entry confirmed.
- **Rejected by reading:** A term in the tombstone changes a format, and earlier releases write none. A query only after a rise of 1,024 terms misses a lost history that has skipped terms itself.
- **Costs:** A removed node stays unready and keeps the replica until it reaches a voter, and at version 8 after an election until it reaches the leader. The confirmation can take one more query, 1 s later.
- **Limits:** [Entries that it did not know to be committed, and images before the finalization](replaced-node-deletes-unnoticed-loss.md).
- **Tests:** The replica's `returned_followers.rs`: `replaced_follower_keeps_a_lost_commit_if_a_tombstone_reports_its_removal` and `replaced_follower_keeps_a_commit_that_images_have_lost`.
