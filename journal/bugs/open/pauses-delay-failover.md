# After pauses of its leader, a shard that spans regions needs over a second for a failover

Found by a model-run comparison of the manual's pages. `tests/known-issues/pauses-delay-failover.py` shows it.

- **Symptom.** The runbook promises new leaders within a second. At an RTT of 40 ms on a busy machine, they took 0.55 to 0.76 s without earlier pauses (4 runs), 1.1 to 2.1 s after eight pauses of 0.9 s (4 runs),
  and 1.9 to 3.0 s after eight of 1.5 s (3 runs).
- **Cause.** Delays that end without a failure raise the election timeout. The transport's report [ends it](../fixed/raised-timeout-delays-voter-removal.md) only once the silence exceeds the recent ones
  by a quarter. The election's round trips follow. At an RTT of 150 ms they and the timeout of 300 ms + 2 RTT take about a second even without pauses: the next commit took 1.2 to 1.4 s.
- **Fixed part.** That wait was limited to 3 s, and is now limited to 1 s and a heartbeat interval (`long_pauses_delay_the_next_election_by_at_most_a_second`). On a busy machine, the script
  went from 1.80, 1.93 and 2.83 s to 1.16, 1.22 and 1.22 s. The cost is an election at every pause of a remote leader's whole process that is longer than that.
- **Failed attempt.** A limit of 750 ms leaves time for the election. But a follower cannot tell the start of one more pause from a failure, so 30 pauses of 0.9 s raised the term to 31, which
  `repeated_pauses_of_a_remote_leader_stop_causing_elections` forbids. No timeout both tolerates 0.9 s and leaves two round trips of 70 ms within the second.
