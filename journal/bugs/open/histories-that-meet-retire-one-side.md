# Of two histories that exchange memberships, one is retired

Found by reading the code, during the fix of [two histories that both served](../fixed/reconnected-histories-both-commit.md).

- **Trigger:** `force-recovery --accept-data-loss` names nodes as absent that are only cut off and keep a quorum. The survivor gains a second voter, and the nodes reconnect while one side still lists a node of the other.
- **Symptom:** `adopt_membership` takes the higher version, and retires the replicas of the other side, although both have acknowledged commits. A retired replica deletes its data if that membership does not target its node.
- **Expected:** Both histories are kept, and refuse requests.
- **Possible fix:** A voter with a live quorum ignores a membership that shares no voter with its own, and both sides store the conflict.
- **Test:** `histories_that_exchange_memberships_both_keep_their_voters`, an expected failure.
