# `cluster finalize` made a node delete the lost commits that it had kept after an override on `3fea47d4`

- **Found by:** a model-run test of [the fix for replaced nodes](replaced-node-deletes-lost-commits.md).
- **Symptom:** On `3fea47d4`, a shard resumed with `--accept-data-loss`, replaced the absent node and wrote 300 MB. After the upgrade that node returned and kept its log.
  Within 7 s of `cluster finalize` it deleted the only copy of 100 acknowledged commits.
- **Cause:** That release stores no term gaps. The leader took the absence of a gap as proof of a position below the base of its log, and confirmed it. A `Join` passed the same test.
- **Fix:** The leader neither confirms nor admits a position that precedes an accepted loss in the truncated part of its log, unless the gap of that loss is stored (`may_lack_position`).
  An empty log is exempt. Shards without an accepted loss, and losses whose gap is stored, are judged as before.
- **Cost:** In such a shard, a node that was absent since before the loss keeps its data and stays unready until it is erased, even if it has no lost commit.
- **Limit:** [A leader on `3fea47d4`](earlier-leader-admits-returned-node.md) still admits the node.
- **Test:** The replica's `returned_follower_keeps_a_lost_commit_if_the_term_gap_is_not_stored`, for the confirmation and for the `Join`.
