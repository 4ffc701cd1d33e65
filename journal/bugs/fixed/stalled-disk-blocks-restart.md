# A member with a stalled disk was never removed, so a restart of another node stopped all their shards

- **Found by** model-run tests of replication.
- **Symptom.** The fsyncs of one follower hung. 40 s later another follower restarted gracefully, and nothing committed any more.
- **Cause.** The leader and the controller took heartbeat replies and reports as signs of life. Neither needs an fsync, but a vote and an
  answer to `Recover` do.
- **Fix.** Each replica measures the time without a completed write, and shares it with the node's other replicas, because an idle shard
  writes nothing. After 3 s the node gives up its leaderships and stops reporting, and after 10 s the leaders remove it. A graceful stop also
  waits for one new fsync of every member, which finds a stall that no write has met yet.
- **Rejected.** A timeout on unacknowledged entries misses idle shards, such as the catalog, and removes a follower whose apply is only slow.
- **Tests.** `node_with_a_stalled_disk_leaves_its_idle_shards_too_and_is_replaced`,
  `graceful_restart_immediately_after_a_disk_stalled_needs_no_operator`.
- **Cost.** A graceful stop takes one more heartbeat interval, and 3 s more beside a stalled disk.
- **Limit.** A node without any write did not notice a stall, until [a later fix](idle-node-hides-stalled-disk.md).
