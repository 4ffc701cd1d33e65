# A full node never gives up replicas whose home is another region, so their databases refuse writes for ever

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/full-node-keeps-remote-replica.py` shows it.

- **Class:** other promise (lasting write outage).
- **Trigger:** a node in `japan` falls below its reserve, and holds a replica of a `survive = "region"` database whose home is `us-east`.
  `japan` has two other nodes with free space, and the operator adds a third.
- **Expected:** the replica moves to another node of `japan`, and commits resume.
- **Actual:** the three shards whose home is `japan` leave the node. Shard 0.2 stays (observed for 30 times `balance_delay_ms`), and every
  growing commit to the `us-east` database gets `disk_full`.
- **Cause:** `Planner::balance_replicas` (crates/kuroshio-placement/src/planner/balance.rs) takes only members in the controller's own region as
  sources, and `plan_round` (planner/mod.rs) limits it to shards whose home is that region. No controller covers a remote member.
  `requires_remote_reports` treats the shard as ideal, so the home controller never reads that node's `spare_bytes`.
- **Repeats:** 3 of 3. The control (the database's home is the full node's region) passes.
- **Elsewhere:** by reading, the same holds for remote replicas of the catalog, and for load balance: a node that joins never takes over
  replicas of other regions' shards.
- **Fix:** let `ShardStatus` name the members whose disk is nearly full (the leader already receives `is_disk_full`), make `is_ideal` false for
  them, and accept a remote full node as a source. `cluster drain` covers remote members, and is the likely workaround.
