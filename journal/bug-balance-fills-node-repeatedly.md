# An optional balance move pushes a node below its reserve, so a healthy database refuses writes again and again

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/balance-fills-node-repeatedly.py` shows it.

- **Class:** other promise (recurring write outage without a fault).
- **Trigger:** a node joins whose spare space is between one and two times the size of a shard: here 370 MiB of disk and a shard of 172 MiB. The
  three existing nodes have ample space. The script needs root for a tmpfs.
- **Expected:** the replica stays where it is, and commits continue.
- **Actual:** the controller moves it. The copy raises the node's reserve by its own size, so the node is below the reserve when it is promoted, and
  commits get `disk_full` for about 16 s (5 times `balance_delay_ms`). The controller moves the replica away, the space returns, and it moves the
  replica there again: 4 cycles in 90 s in the longest run.
- **Cause:** `Planner::find_candidates` (crates/kuroshio-placement/src/planner/replicas.rs) requires only `spare_bytes > size_bytes`. The reserve includes
  up to one more copy of the data and the history (`measure_disk`, crates/kuroshio-node/src/maintenance.rs). Nothing delays a move back.
- **Repeats:** 3 of 3, with 1, 3 and 4 periods of refusals. The control (1,500 MiB) passes.
- **Elsewhere:** by reading, that part of the reserve is limited to about 3.9 GiB plus the permanent request ids. So with the default 4 GiB of a large
  disk, expect repeated moves without refusals. `plan_step` (shared_shards.rs) already halves the spare space for databases.
- **Fix:** count the growth of the reserve in `find_candidates`, and back off after a replica has left a full node.
