# One node's hung disk makes the logs of the two healthy nodes grow until they answer `disk_full`

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/hung-disk-pins-other-logs.py` shows it.

**Class:** crash or hang (unbounded resource; a fault of one node of three stops all growth).

**Trigger:** the fsyncs of one node of three hang (`fsync_stall_ms` of `PUT /v1/node/faults`), while it still answers heartbeats. Quiet databases get one commit each, and a database of 1 MiB keeps overwriting its keys.

**Expected:** the healthy majority keeps committing, with logs of at most about 1 GiB.

**Actual:** both healthy nodes keep nearly every byte that was written since the fault. After 1,630 MiB of overwrites their logs have 1,530 to 1,620 MiB of 1,800 MiB disks, while their stores have 1 to 11 MiB. The database then gets `disk_full`, still 30 s later.

**Cause:** `Peer::find_releasable_index` in crates/kuroshio-replica/src/leader/catch_up.rs retains `max_log_bytes` for a reachable member, also at the reserve, and measures only the shard's own entries. A quiet shard never reaches that limit. The node's log is shared, and `Log::begin_sync` in crates/kuroshio-storage/src/log/mod.rs recycles only the segments before the oldest retained entry of any shard. So a few hundred bytes of a quiet shard retain all traffic of the busy ones.

**Repeats:** 2 of 2 runs. Control (the same node is killed instead): 2,200 MiB are committed, the logs end at 366 MiB, exit 0.

**Same mistake elsewhere:** leaderless-shard-pins-log, which needs a different fix. By reading, a learner whose snapshot is paused pins its sources' logs in the same way.

**Suggested fix:** measure the retention by the bytes of the node's log that the shard pins, and release the entries of a member without progress when that exceeds `max_log_bytes` or the disk is at its reserve. Followers need the same rule for their own disks.

**From a second reproduction, partly by reading:** a learner whose snapshot is paused at its disk reserve, and any long snapshot of a quiet shard, retain the log of every other shard on the source nodes. See also `leaderless-shard-pins-log`.
