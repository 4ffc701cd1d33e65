# A follower that returned after an accepted loss deleted its last commits

- **Found by:** a model-run test, and then reproduced among the replica's scenarios. Reading showed the second and third symptom.
- **Symptoms:** A follower was killed just after a commit that only it and the leader had. `--accept-data-loss` continued without that commit, and the follower returned without an erasure.
  - After the override of a sole survivor, it rejoined and overwrote the only copy of the commit.
  - After the override of a quorum on old disks, it did the same if it was still a member.
  - If another node had replaced it in that quorum, it deleted its whole replica, because a quorum begins no generation.
- **Cause:** It had appended the entry, but had not learned or stored that it was committed. Raft lets a leader replace such an entry, because a leader has every commit. After an accepted loss that is false.
- **Fix:** An accepted loss raises the term by 2^32, so a replica sees whether one separates its log from the leader. If so, its last entry of the pipeline counts as committed (`retained_data.rs`):
  - It names that entry in its `Join`, which leaders of every release refuse if they lack it.
  - As a member, it gives up its id before an append replaces that entry, unless a leader from before the loss had already replaced it.
  - As a retired replica, it stores the term, and deletes its data only after the leader's `HistoryConfirmation`.
- **Unchanged:** An override that accepts no loss, also if the flag was given in vain, and every uncommitted tail within one history. There is no new message or format.
- **Costs:** After an accepted loss, an absent node that stopped with a write that the shard lacks stays unready until it is erased, even if that write was never acknowledged. Its disk is equal in both cases.
  The confirmation needs cluster version 8, so until `cluster finalize` a replaced node stays unready even without such a write.
- **Limits:** The returning node decides, so it must run this release. [A leader on `3fea47d4` with a truncated log admits it](earlier-leader-admits-returned-node.md).
- **Tests:** The replica's `returned_followers.rs`.
