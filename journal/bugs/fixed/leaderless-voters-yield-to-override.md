# Voters without a leader yielded to a history that lacked their commits

- **Found by:** reading the code, as the limits of [two](histories-that-meet-retire-one-side.md) [earlier](generation-of-a-sole-voter-retires-commits.md) fixes. The replica's harness then reproduced each case.
- **Symptoms:**
  - Nodes that an override had declared absent kept committing, and had no leader when they reconnected. They were retired, so no request could read those commits.
  - So was a quorum that had resumed after an abandoned override, when that override's sole voter returned with a higher version.
  - Of the histories of two separate overrides, one served while the other had no leader.
  - If both had drawn the same generation, the higher version retired the other history.
- **Cause:** A replica judged another history by the versions, and by whether it had had a leader recently. Neither tells which history has its commits.
- **Fix:** A voter that could form a quorum without the other history's voters keeps its vote, and sends them its last committed entry. It yields only when their leader answers that it has that entry.
  A leader that lacks it refuses tenants for 10 s, unless its override has left the voter's history. That also covers two sets of voters in one generation above 0 that have no voter in common.
- **Rejected:** Never yielding without a leader, which makes the operator erase every node that was merely down. Comparing the last entry of the log, which a dead leader usually has not committed.
- **Failed attempt:** An old disk also kept its vote if the other history listed its node under a later id. A fixed seed showed that one of two voters then waits for that node for ever.
- **Costs:** Two messages between replicas. A node that returns after an override joins only once the shard has a leader. One that has removed the survivor does not answer the survivor's restart until it is erased.
  One that has missed two overrides, and has a lost commit, stops the shard until it is stopped or erased.
- **Limits:** It needs cluster version 8. A voter that has an override of its own in the last 7 s still yields. Histories that share no node, in their members, targets or the catalog's record, meet only
  through the survey of dead nodes, which needs both leaders.
- **Tests:** The replica's `retirements.rs`. Four of its tests fail below cluster version 8.
