# After a pause of one node and the death of another, the remaining two commit nothing

**Open**, because each fix breaks a stronger promise. Found by model-run tests of known limits. `tests/known-issues/kb22-pause-then-kill.py` shows it.

**Symptom.** C is paused for 13 s (4.5 s between regions), B dies, and C resumes. A waits for B. No commit is lost, and
`force-recovery --absent B --confirm-current-disks` resumes the shard. Release `26ebd78` resumed unaided.

**Cause.** The leader [removed the silent C](../../decisions/dead-members.md), so the voters are A and B.

| Fix | Why it was rejected |
|---|---|
| Keep a silent voter | A crash of another voter then stops the shard for as long as the silence lasts, and a power loss is such a silence |
| C breaks the tie, and lets A continue without B | It loses commits, as below |
| The same, and the survivor of two voters asks the removed member | One empty disk beside a dead node would need the operator |

A cannot tell a dead B from a partitioned one. Let A and C commit, then C go down and A lose its disk. B now sees exactly what it sees if C died
first and A lost its disk 13 s later. There it must resume unaided, so here it resumes without those commits, after one damaged disk.
`removed_member_as_a_tie_breaker_of_two_voters_would_lose_commits` runs this with the override as the tie-breaker, and expects the violation.
It is also why the runbook says to erase the absent node.
