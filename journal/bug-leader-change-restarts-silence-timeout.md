# A transfer of the leadership restarts the timeout of a silent member, so a crash 14 s later stops the shard

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/leader-change-restarts-silence-timeout.py` shows it.

- **Class:** crash or hang (the shard waits for the silent node while two of three nodes run).
- **Trigger:** default settings. A shard's preferred leader restarts gracefully, and the cluster is healthy again. 4.5 s later a follower gets
  SIGSTOP. The controller then returns the leadership (`leader_delay_ms`). 14 s after the SIGSTOP, the third node is killed and started again.
- **Expected:** the silent node has left the voters, and commits resume after the restart.
- **Actual:** the other shards have removed it, but the shard whose leader changed has not. Nothing commits in 30 s, and `/readyz` reports
  `shard 0.2 is recovering and waits for us-east-3`.
- **Cause:** `Outages::record_leader_contact` (`crates/kuroshio-replica/src/outage.rs`) sets the start of every member's silence to the last
  message from the previous leader. That leader does not pass on what it has measured, so each leader change can add up to 10 s.
- **Repeats:** 3 of 3. The control (no earlier restart, so no transfer) exits with 0.
- **Elsewhere (by reading):** a transfer for balance, for a drain or after a stall has the same effect.
- **Fix:** carry each member's silence in heartbeats, or let `Leader::request_transfer` refuse an optional transfer while a member is silent.
