# A learner whose snapshot is paused blocks every placement change of its shard, also a drain

Found by model-run tests of replication. A node with an empty, full disk stayed a learner, and its drain did not return.

- **Cause.** The planner awaited every new replica on a live node without a limit, and made no other change to its shard.
- **Fix.** A member that is no voter is stalled if its node drains, or after `repair_delay_ms` without spare space or without a learner at the leader.
  It is then replaced, by the departing voter if that may stay. Without a replacement it stays, but no longer blocks the shard's other repairs.
  Its node is the last choice during a backoff, so that two unreachable nodes do not alternate beside a reachable one.
- **Rejected.** A timeout of the whole transfer, which would never let a large shard cross a slow link.
- **Tests.** `stalled_transfers.rs` of the simulator's scenarios. Simulated nodes now report a full disk to the controller.
