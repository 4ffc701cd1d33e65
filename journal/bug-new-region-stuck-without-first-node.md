# A new region is stuck for ever if its first node never runs on its original `data/`

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/new-region-stuck-without-first-node.py` shows it.

- **Class:** hang.
- **Trigger:** `add-region`, then a first `add-node` whose node never starts, as after a mistyped `--host`. Three further nodes run in three zones.
  The same happens if the first node starts with an empty `data/`, as when its disk is mounted after the files were copied.
- **Expected:** the three nodes found the region's shards, and the first node can be drained and removed.
- **Actual:** `drain` is accepted, prints "1 replicas left", and does not return (70 s). `remove` is refused. The region accepts no database. `status`
  fails, which stops the runbook's rolling restart for the whole cluster. `cluster confirm` fails for all of the region's nodes. By reading, the only
  way out is `retire-region`, which forfeits the region's name and all its nodes.
- **Cause:** `plan_node` (crates/kuroshio-catalog/src/membership.rs) binds the control shard to the first node's disk as its only founder.
  `abandon_overdue_founding` (crates/kuroshio-placement/src/planner/mod.rs) exempts the control shard, and runs in the controller that needs it.
- **Repeats:** 3 of 3, and 1 of 1 with the empty `data/`. The control (the absent node is the second one added) passes.
- **Elsewhere:** none found.
- **Fix:** while the control shard is `Founding`, let a drain of its founder bind it to another node of the region, after the founder's removal has
  fenced it. The shard holds no database in that state.
