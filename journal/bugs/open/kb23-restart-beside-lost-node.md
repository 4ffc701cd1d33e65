# After the loss of one node, a restart makes commits unreadable until an operator acts

**Open**, because a fix among three voters loses commits. Found by model-run tests of known limits.
`tests/known-issues/kb23-restart-beside-lost-node.py` shows it.

**Symptom.** One voter never returns, and a second crashes before its removal, or the whole cluster restarts. The shard waits. No commit is lost.
It resumes when the lost node starts with an empty disk, or after `force-recovery --confirm-current-disks`.

**Cause.** [The restart rule](../../decisions/recovery.md) needs every voter's answer.

**After a crash.** Let B and C commit while A is paused, then C die and B start on an earlier image. A and B see what they see after an ordinary crash
of B. Resuming loses those commits: `resuming_after_a_crash_without_the_third_voter_would_lose_commits`.

**After a graceful stop.** The proposal was that the voters store a shared nonce, and that two which still hold it resume. Let B and C do so and commit.
Then C goes down, B gets the image that was taken during the stop, and A starts for the first time. Both hold the nonce, so the log forks after one old
disk: `resuming_after_a_graceful_stop_with_any_two_voters_would_fork_the_log`. Any two pairs share a voter, so this holds whatever the stop stores.

Both scenarios use the override in place of the proposed rule, and expect the violation. These variants were rejected by reasoning:

| Variant | Result |
|---|---|
| Keep the nonce with the watermarks | An image of a whole machine includes them, and is tolerated today |
| Only one chosen pair may resume | It helps one shard in three, so the cluster still needs the override. After an override by another pair, the same fork follows |
| Remove one voter before the stop | Safe, but it too helps one shard in three. In the others, the loss then leaves one survivor of two |
| Nodes without a replica as witnesses | The shard would depend on disks that its fault model does not limit, and three nodes have no witness |
| Five voters | Needs five failure domains |

**Failed attempt (6c9e91b).** A machine's memory outlives the process and is in no disk image. So after a graceful stop of all voters, each node left
its replicas' terms and positions in `/dev/shm` for one start, and a quorum whose disks matched resumed after 10 s. The graceful variant passed, as did
44 stops of a cluster and 22,000 seeds. It was reverted, because it [lost commits](../fixed/unconsumed-stop-records-fork.md).
