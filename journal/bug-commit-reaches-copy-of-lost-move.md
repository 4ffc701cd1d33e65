# A commit to the target of a move is lost if the catalog and the source resume from before that move

**Open.** Found by reading the code for [a loss of commits](lost-history.md). `tests/known-issues/commit-reaches-copy-of-lost-move.py` shows it.

**Cause.** The operator resumes both from old disks while the target's region is cut off. Each side then has an active copy. The target receives the same packets as in an outage of the
catalog, during which it must commit. The source has the state of a correct earlier run, and was told to continue. So both can confirm commits, and one history must lose.

| Option | Reason against it; none was built |
|---|---|
| Commit only under a lease from the catalog | An outage of the catalog would stop all commits |
| Write the later route back, as for nodes and shards | It discards the commits that the source has confirmed since it resumed |
| Do that only if the source has committed nothing | It needs a new log entry that seals the source conditionally, and leaves the case in which both have committed |

A node now logs `the catalog has lost the move of a database to this shard` when it reverts such a route. The rows stay on the target's disks.
The runbook's `token confirm` names the nodes that may still have it.
