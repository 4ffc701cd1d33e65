# After pauses of its leader, a shard that spans regions needs over a second for a failover

Found by a model-run comparison of the manual's pages. `tests/known-issues/pauses-delay-failover.py` shows it.

- **Symptom.** The runbook promises new leaders within a second. At an RTT of 40 ms on a busy machine, they took 0.55 to 0.76 s without earlier pauses (4 runs), 1.1 to 2.1 s after eight pauses of 0.9 s (4 runs),
  and 1.9 to 3.0 s after eight of 1.5 s (3 runs).
- **Cause.** Delays that end without a failure raise the election timeout. The transport's report [ends it](../fixed/raised-timeout-delays-voter-removal.md) only once the silence exceeds the recent ones
  by a quarter, or after 3 s. The election's round trips follow. At an RTT of 150 ms they and the timeout of 300 ms + 2 RTT take about a second even without pauses: the next commit took 1.2 to 1.4 s.
- **Not fixed.** Nothing was built. A follower cannot tell the start of one more pause from a failure, so a fixed timeout would hold an election at every pause, which
  `repeated_pauses_of_a_remote_leader_stop_causing_elections` forbids.
