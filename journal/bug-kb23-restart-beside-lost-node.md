# After the loss of one node, a restart makes commits unreadable until an operator acts

Fixed for a graceful stop without a reboot. **Open** after a crash or a reboot, which `tests/known-issues/kb23-restart-beside-lost-node.py` shows.
Found by model-run tests of known limits.

**Symptom.** One voter never returns, and a second crashes before its removal, or the whole cluster restarts. The shard waits. No commit is lost.
It resumes when the lost node starts with an empty disk, or after `force-recovery --confirm-current-disks`.

**Cause.** [The restart rule](recovery.md) needs every voter's answer.

## After a graceful stop

No evidence on a disk suffices. Let B and C resume and commit. Then C goes down, B gets the image that was taken during the stop, and A starts for the
first time. The log forks after one old disk: `resuming_after_a_graceful_stop_with_any_two_voters_would_fork_the_log`. We first concluded that no fix
exists, and overlooked that the machine's memory outlives the process and is in no disk image.

**Fix.** The leader announces when all voters may stop. After its last message, each node writes its replicas' terms and positions to `/dev/shm`, and
the next process deletes that file. A replica whose disk matches has forgotten nothing, like one that was paused. A quorum of them resumes.

One record alone is not trusted, because the node may have run on another machine since, with a copy of its disk. It then asked every voter without a record,
and that makes each of them discard its own. The leader also no longer removes a voter that exits before it, which would have left two voters.

| Rejected | Reason |
|---|---|
| Keep the record with the watermarks | An image of a whole machine includes them, and is tolerated today. A stop before an upgrade is just when one is taken |
| The same, bound to the boot id and the file's change time | The rollback of a volume preserves both |
| Only one chosen pair may resume | It helps one shard in three |
| Remove one voter before the stop | Nobody knows yet which node will not return. In two shards of three, the loss then leaves one survivor of two |
| Nodes without a replica as witnesses | The shard would depend on disks that its fault model does not limit, and three nodes have no witness |

**Costs and limits.** The quorum waits 10 s, so that a late voter is not removed. Once all voters may stop, none replaces a leader that exits. A snapshot of a
machine that includes its memory restores the record; such a snapshot also restores a running process, which the restart rule never covered. A stopped quorum also
resembles a paused one after `--accept-data-loss`: unless it is erased, as the runbook requires, it resumes beside a survivor that it cannot reach.

**Tests.** The scenarios of `graceful_stops.rs`, the simulator's `GracefulClusterRestart`, and `two_nodes_resume_after_a_graceful_stop_of_all_three`.

## After a crash or a reboot

Let B and C commit while A is paused, then C die and B start on an earlier image. A and B see what they see after a power loss
of B. Resuming loses those commits: `resuming_after_a_crash_without_the_third_voter_would_lose_commits`.

If only the process crashed, a record in shared memory could survive, if it were updated before every vote and acknowledgment. That was not built. The voters
have then agreed on no last term, so the argument above does not exclude a run of B on another machine.
