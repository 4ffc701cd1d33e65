# A leader removed a live voter beside a dead one, and the shard stopped

**Found by** the simulator, as seed 1109791 of `3fea47d4`.

**Wrong diagnosis.** The check names only the first shard that is not placed, and that one was changing its leader. So this was listed as a placement that never settles near
the hot threshold. The trace shows another shard that had no leader for the last 118 s. The controller's rounds took 2 s and more instead of 0.3 s, probably because they waited for it.

**Symptom.** A node was destroyed. 0.8 s later the leader removed the other follower, which had paused for 0.3 s. That left the dead node as the second voter. The removal could never commit,
and the leader's longer log kept the live follower from winning an election.

**Cause.** A removal required a healthy quorum of the remaining voters. A member counts as healthy while it has been silent for less than the *adaptive* timeout of up to 4.8 s, on a clock
that stops during a quiescence. Why the paused follower counted as dead so soon was not traced; from the code, an earlier reset of its connection and the quiescence would do that.

**Fix.** Each change of the voters needs a quorum of the result that has answered within the configured election timeout, on the clock that also runs during a quiescence.
A second voter that dies within those 300 ms, or after the removal, is [the known limit](../../decisions/restart-limits.md).

**Cost.** On a quiescent shard, a change can wait for the next heartbeat.

**Test.** `raised_timeout_does_not_leave_a_silent_node_as_the_second_voter`, which failed before the fix. It replaces an ignored test that ran 60,000 seeds. The seed itself has another schedule now.
