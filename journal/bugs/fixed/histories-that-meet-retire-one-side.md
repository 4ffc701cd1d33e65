# Of two histories that exchanged memberships, one was retired

Found by reading the code, during the fix of [two histories that both served](reconnected-histories-both-commit.md).

- **Symptom:** `force-recovery --accept-data-loss` named nodes that were only cut off. The survivor gained a second voter, and the nodes reconnected. The replicas of one side were retired, and deleted or overwrote acknowledged commits.
- **Cause:** Both histories counted their membership versions from one origin, and `adopt_membership` took the higher. The survivor's id was in both, so they also exchanged Raft messages. A leader with a truncated log admitted any older replica.
- **Fix:**
  - An override that leaves one voter skips a random multiple of 2^32 versions, and so begins a *generation*. The overridden history therefore never retires the later one, not even through a third node.
  - A member with a leader adopts no membership of another generation. Its leader sets a bit of the version, which keeps that refusal across restarts. Both sides name each other's voters to their hosts, whose surveys make both refuse requests.
  - A replica without a quorum is retired, but keeps its data until a leader admits it or confirms its last entry. Admission compares the replica's watermark with the stored term gaps.
- **Rejected:** Comparing the terms of senders. A tombstone passes a membership on with term 0, and a recovery adopts the terms of others. A new field of the membership would protect nothing before `cluster finalize`.
- **Costs:** An absent node that returns with a commit that the shard lacks stays unready until it is erased; before, a snapshot could replace its data. Below cluster version 8, so does one without such a commit whose replica has moved. The confirmation is a new message.
- **Limits:** Nodes of `3fea47d4` still yield. An earlier history that has no leader at the first contact ends, although its data stays on the disks.
- **Later:** The random skip caused [two regressions](generation-of-a-sole-voter-retires-commits.md). A generation now begins with the second voter.
- **Tests:** The replica's `separate_histories.rs`.
