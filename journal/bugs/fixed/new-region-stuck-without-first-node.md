# A new region is stuck for ever if its first node never runs on its original `data/`

Found by model-run tests of the operator's tools. After a mistyped `--host`, or with an empty `data/`, the region accepted no database, and its first
node could be neither drained nor removed.

- **Cause.** `add-node` bound the control shard to that node's disk. Only the controller abandons a founding, and it runs on that shard.
- **Fix.** `add-node` writes no shard. Each running node proposes itself with its current disk, and the fence admits one. A founder that fails
  while the record is `Founding`, or that an earlier release bound, can be drained and removed. Another node then founds the shard under a higher revision.
  An operator's write of a shard record now checks the region's fence, so it cannot undo the controller's `Stable`.
- **Rejected.** Another founder after a timeout or a drain: the first may be leading, and would invite the second into its own history.
- **Tests.** `new_regions.rs` of the simulator's scenarios, and the tests of `membership.rs`.
