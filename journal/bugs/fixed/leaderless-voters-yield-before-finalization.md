# Before the finalization, voters without a leader yield to an override

- **Found by:** reading the code, as the remainder of [the fix at version 8](leaderless-voters-yield-to-override.md).
- **Symptom:** At cluster version 7, a voter without a leader is retired by a history that lacks its commits. It keeps them on its disk, unless it runs `3fea47d4`.
- **Cause:** It cannot ask that history's leader for its last committed entry, because `3fea47d4` cannot parse the message.
- **Not fixed:** Without the answer, a voter could only never yield. Every node that was merely down during an override would then need an erasure.
- **Test:** `absent_node_without_a_leader_keeps_its_vote_before_the_finalization`, an expected failure.

**Ended with protocol 7.** No node runs it or joins such a cluster any longer, so the expected failure was deleted.
