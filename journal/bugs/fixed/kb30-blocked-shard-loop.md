# A node with one blocked shard loop never ended

- **Found by** reading the watchdog.
- **Symptom.** With the fault `blocks_shard_loop`, the process kept running with a replica that did nothing.
- **Cause.** The watchdog observed one task, which any free event loop could run.
- **Fix.** It also counts its checks during each turn of a shard's loop, and ends the process after 16 s in one turn.
- **Test.** `node_with_one_blocked_shard_loop_ends`.
- Other tasks and jobs have [their own checks](blocked-task-or-job.md).
