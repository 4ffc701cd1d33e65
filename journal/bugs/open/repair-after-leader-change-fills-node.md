# After a leader change, a repair or drain sends a replica to a node that cannot hold it

Found by a model-run test. `tests/known-issues/repair-after-leader-change-fills-node.py` shows it. No fix has been tried.

**Severity:** other promise: unrelated databases refuse writes.

**Promise:** C29 (a repair needs a spare node), C36 (other databases are not refused), C26 (a graceful restart after a death is safe), and the runbook's "the replicas move once 3 zones have a running node with free disk space".

**Trigger:** a node is dead (or `--drain`: draining), and the only other node of its zone has 234 MiB of spare space for a shard with 200 MiB of rows and as much feed. The controller rightly waits.
Then that shard's leader is restarted gracefully. Any leader change should do, unless the controller changes too.

**Expected and actual:** the controller should keep waiting. After one of the restarts it makes the small node a member. The snapshot takes that node below its reserve, and a database of another shard
gets `disk_full` for about 10 s, until the snapshot is abandoned. The snapshot is then tried again with a backoff: three such periods in 90 s, and none in the next 150 s. After a death, the shard is then `stable` with two voters, and the dead node has "0 replicas"; `status` does report it.

**Repeats:** 5 of 5, after 1 to 4 restarts, and 2 of 2 with `--drain`; the control passes 2 of 2. It depends on the phase of the reports. A variant with the database on the control shard, whose restart also changes the controller, did not show it.

**Cause** (read): `Planner::sum_incoming_bytes` (kuroshio-placement/src/planner/replicas.rs) takes the size from the current leader's report, and counts 0 if that lacks the shard, as it does until the new leader's
next report. `find_candidates` then accepts any node with a spare byte. `balance_replicas` skips such shards ("The size of a shard without a report is unknown"); `repair_shards`, `grow_shard` and `improve_spread` do not.
Nothing undoes the change: `cancel_optional_transfer` needs an available departing voter. By reading, a saturated leader that misses `SHARD_SAMPLE_TIMEOUT` has the same effect without a leader change.

**Fix:** keep each shard's last reported size in `Hysteresis`, and start no transfer of a shard whose size is unknown, for a bounded time. Remove a stalled learner on a full node even if no other candidate exists.
