# A commit to the target of a move is lost if the catalog and the source resume from before that move

**Open.** Found by reading the code for [a loss of commits](../../decisions/lost-history.md). `tests/known-issues/commit-reaches-copy-of-lost-move.py` shows it.

**Cause.** The operator resumes both from old disks while the target's region is cut off. Each side then has an active copy. The target receives the same packets as in an outage of the
catalog, during which it must commit. The source has the state of a correct earlier run, and was told to continue. So both can confirm commits, and one history must lose.

| Option | Reason against it; none was built |
|---|---|
| Commit only under a lease from the catalog | An outage of the catalog would stop all commits |
| Write the later route back, as for nodes and shards | It discards the commits that the source has confirmed since it resumed |
| Do that only if the source has committed nothing | It needs a new log entry that seals the source conditionally, and leaves the case in which both have committed |
| The override refuses while a node is neither reachable nor in `--absent` | `--absent` also waives that node in every other shard, so the operator would lose the commits of shards that could have waited for it. A deletion of the watermarks runs no command |

No rule of the nodes keeps both commits. Every packet that the target receives equals that of an outage of the catalog, in which known databases must work. The source and the
catalog equal a run without the move, in which they must serve while another region is down.

Before it changes anything, `force-recovery` names the unreachable nodes whenever the catalog may lose commits (`override_resumes_from_an_old_disk_only_if_the_operator_accepts_the_loss`).
A node logs `the catalog has lost the move of a database to this shard` when it reverts such a route. The rows stay on the target's disks.
The runbook's `token confirm` names the nodes that may still have it.
