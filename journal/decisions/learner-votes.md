# A learner's log does not restrict its vote

**Problem.** One of about 50,000 simulated runs left a shard without a leader for good after the loss of one disk.

1. Leader A of the voters A, B and C appends the promotion of learner L, and is isolated before it sends it.
2. B is elected, and its first entry reaches only L. B then loses its disk.
3. A needs 3 of 4 votes, and L refuses because its log is newer. A refuses C, whose log is shorter. L cannot campaign.

| Option | Assessment |
|---|---|
| A counts its votes under the previous membership | Not built. It is unsafe if the promotion was committed and another change followed |
| A replica that is a learner in its own log ignores that log when it votes | Chosen |

**Safety.** A leader commits the entries before a promotion only together with it, so a replica that has helped to commit an
entry holds its own promotion. An id is never demoted. The restart rule already relies on this: a learner reports no position.
Without L, every majority of the new voters still intersects every majority of the old. The minimum position from a learner's own
recovery still restricts its vote, which covers an old disk.
