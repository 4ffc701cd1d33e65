# A node that was down while its peers were replaced never rejoins, even with a current spec.json

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/returning-node-ignores-current-spec.py` shows it.

- **Class:** hang of one node. No data is at risk.
- **Trigger:** `us-east-3` is down. Meanwhile the two other nodes that it knows are replaced (add, drain, remove). It starts with its own disk and the
  spec.json of the newest node.
- **Expected:** it finds the cluster, drops its old replicas and becomes ready.
- **Actual:** after 60 s, all its shards still wait for `us-east-1, us-east-2`, which no longer exist. `status` fails, which blocks the rolling
  restart. The runbook's action for that message is to start those nodes or to use the override.
- **Cause:** the stored catalog copy replaces the topology of spec.json even if that is newer (`load_stored_copy`,
  crates/kuroshio-catalog/src/replication/persistence.rs), so `serve_node` (crates/kuroshio-node/src/server.rs) sets only the old addresses. No
  peer of the same region connects to a dead node without replicas.
- **Repeats:** 3 of 3. The control (one known node remains) passes.
- **Elsewhere:** KB-35 has the same lack of an inbound contact.
- **Fix:** let the controller connect to its dead nodes periodically and offer them the catalog; or use the topology with the higher `membership_version`.
