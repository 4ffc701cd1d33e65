# After one death, a restarted voter of a five-voter shard stays a learner, and its node is not ready

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/restarted-node-stays-learner.py` shows it.

- **Class.** Availability; a regression of 781c888. It needs no drain.
- **Promise.** C24 (a member rejoins with its data), C21, C26.
- **Trigger.** 12 nodes in 3 zones, so the control shard is {a1, a2, b1, b2, c}. a2 dies. 6 s later b2 is stopped gracefully for 3 s. `repair_delay_ms` is raised to 10 minutes, which placement.md advises for planned restarts.
- **Expected.** b2 is ready again; 46e4bfa takes 0.2 s.
- **Actual.** After 45 s `/readyz` is still 503: "shard 0.1 has not caught up ... (local role: learner)". By the code, that lasts until a2 returns or is replaced, so about 30 s with the default.
- **Repeats.** 2 of 2. `--control` and 46e4bfa pass (1 of 1 each).
- **Cause.** `concentrates_voters` refuses {a1, b1, c} -> {a1, b1, c, b2}, the membership from before the restart. `ReplicaStatus::is_ready` requires a voter.
- **Suggested fix.** Count a learner that has caught up, and whose promotion is deferred, as ready.
