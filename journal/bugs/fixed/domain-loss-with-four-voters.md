# The loss of one failure domain during a replacement ended the shard

**Found by** model-run tests of the core.

**Symptom.** A node drained, and its zone or region was destroyed while a shard had four voters. The shard never committed again, and no
command recovered it, although two intact disks held every commit.

**Cause.** The leader promoted the replacement before it removed the old voter. Both are in one domain, which so had 2 of 4 voters.
A control shard passed through 3 of 6, and through 2 of 4 when it grew or shrank. A drain while a third member was removed as dead
left 2 of 3 voters in one domain, which then committed alone.

**Fix.** The leader waits until all new members have caught up, and goes to the target through a joint configuration of `raft`. Whatever
leaves a majority of the old voters and of the target leaves a joint quorum, so this needs no knowledge of domains.

- `Membership::has_quorum` is the only count of voters outside `raft`, so read barriers and the quorum's time follow from it.
- A restart asks the voters of both sides. Each side has at least 3, so the survivor of two voters never meets a joint membership.
- The only successor of a joint membership is its target. A return to the old voters would allow two successors with disjoint quorums.
- While a new member is missing, single steps remain, so that a returned member need not wait for another's snapshot. They check
  the domains of the catalog. A learner may then wait for the repair of a dead member, so the controller no longer waits for that learner.

| Rejected | Reason |
|---|---|
| Remove, then promote | Two voters survive no loss |
| Exchange one voter in one entry | `{A, B}` of the old voters and `{D, C}` of the new are disjoint quorums |
| One joint step for each pair of voters | With two replacements, the wrong pair puts two voters in one domain |
| Extend the survivor rule to half of four | It needs an answer from the lost nodes, or an operator |

**Tests.** The simulator's `domain_loss` scenarios destroy or roll back each domain at every step of seven changes. Two tests in `placement.rs` use the
controllers. The random schedule now tries the operator's override on each voter, because no fixed seed reached it on one of two any more.

**Costs.** A drain during an outage of another domain keeps two voters until that domain's member returns or is replaced
([without a spare node](death-during-drain-keeps-two-voters.md), by the draining one). Earlier releases cannot read a joint membership.

**Limit.** A shard that already lacks one domain still does not survive the loss of a second.
