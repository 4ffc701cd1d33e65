# A member with a stalled disk is never removed, so a graceful restart of another node stops all their shards

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/stalled-disk-blocks-restart.py` shows it.

- **Class:** crash or hang (the shards and the catalog have no leader while three of four nodes are healthy).
- **Trigger:** the fsyncs of one follower hang (`fsync_stall_ms`). Commits continue. 40 s later another follower gets SIGTERM and is started again.
- **Expected:** the stalled member has been removed, or replaced on the spare node, and commits continue.
- **Actual:** after 40 s it is still a voter of every shard. The restart deposes the healthy leader, and nothing commits in the next 40 s:
  503 `shard 0.1 has no reachable leader`. `/readyz` reports that all five shards, with the catalog, wait for the stalled node.
- **Cause:** `Peer::is_dead` (`crates/kuroshio-replica/src/leader/reconfiguration.rs`) and `Leader::permits_stop` (`leader/heartbeats.rs`) accept
  heartbeat replies, which need no fsync. The `RecoverReply` (`Replica::handle_recover`, `replica/recovery.rs`) and votes are held until they
  are durable. The leader has raised its term for the `Recover`, and gets neither vote. `Planner::has_failed`
  (`crates/kuroshio-placement/src/planner/mod.rs`) does not replace the node, because it still writes reports.
- **Repeats:** 2 of 2. The control (SIGSTOP instead of the stall) exits with 0.
- **Elsewhere (by reading):** `failed_stage = "writer"`, and a stalled learner beside two voters.
- **Fix:** treat a member that has acknowledged no outstanding entry for `silent_member_timeout_us` as dead, and make `permits_stop` require a durable reply.
