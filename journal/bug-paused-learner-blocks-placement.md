# A learner whose snapshot is paused blocks every placement change of its shard, also a drain

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/paused-learner-blocks-placement.py` shows it.

- **Class:** crash or hang (`kuroshio cluster drain` does not return, and the shard stays at two voters beside a spare node).
- **Trigger:** one node of four restarts with an empty disk whose free space is below its reserve. One of its shards needs a snapshot. The node is drained 30 s later.
- **Expected:** all its replicas move to the spare node of its zone, and the drain returns.
- **Actual:** the other shards move. That shard stays `stable` with the full node as a member, and the drain has not returned after 50 s.
- **Cause:** `Planner::advance_shard` (`crates/kuroshio-placement/src/planner/mod.rs`) awaits each learner whose node reports, without a timeout, and
  so never adds the shard to `changeable_shards`. `repair_shards` and `balance_replicas` consider only those. The learner makes no progress,
  because `Replica::is_install_paused` (`crates/kuroshio-replica/src/replica/snapshot_receiver.rs`) holds.
- **Repeats:** 2 of 2. The control (the same reserve, with the data kept) exits with 0.
- **Elsewhere (by reading):** the receiver of a repair or drain whose disk fills or stalls during the copy, or that cannot reach the shard's leader. Meanwhile a
  dead voter of that shard is not replaced either (C29).
- **Fix:** replace an awaited member whose node is draining, has no spare space, or has made no progress for `repair_delay_ms`.

**From a second reproduction, partly by reading:** by reading, any receiver that reports to its own region but cannot catch up, such as a remote one whose UDP port is blocked.
