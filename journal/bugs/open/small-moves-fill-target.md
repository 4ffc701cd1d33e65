# Moves of small databases still fill their target, and its tenants get `disk_full`

Found by a model-run test. `tests/known-issues/small-moves-fill-target.py` shows it. No fix has been tried.

- **Severity:** tier 3, plain use. A sibling of KN-30 and of `operator/requested-move-fills-target` that 2d02568a leaves open. Most of the customer's databases are small.
- **Promise:** docs/operating/moves.md, "a random shard of the region that has a quorum and disk space"; C36.
- **Trigger:** 24 idle databases, each with 6 MB of rows and as much feed, are moved one per second to a region whose nodes have about 235 MiB above their reserve.
- **Cause:** `Transfer::require_disk_space` (crates/kuroshio-moves/src/transfer.rs) exempts the first 16 MiB of every transfer, so any number of small moves can use up the margin of 128 MiB.
  `Catalog::choose_target_shard` (crates/kuroshio-catalog/src/moves.rs) takes a full shard if it finds no other, so every request gets 202.
- **Suggested fix:** Exempt only tombstones and nearly empty databases, or exempt small moves only from the upper half of the margin. Refuse a request if every shard of the region is near its reserve.
- **Seen:** 9 moves end, and a database that takes no part gets `disk_full` for 42 of its 100 commits, at one per second; 89 in a second run.
