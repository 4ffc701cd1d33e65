# One uncommitted entry of a shard without a quorum makes the node's log grow until healthy shards get `disk_full`

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/leaderless-shard-pins-log.py` shows it.

**Class:** crash or hang (unbounded resource).

**Trigger:** region r0 is cut off from the two other regions while one commit of a `survive = "region"` database is in flight. A zone-survivable database of 1 MiB in r0 keeps overwriting its keys.

**Expected:** that database keeps committing for as long as the partition lasts, and the logs stay near 256 MiB.

**Actual:** the log of the node that holds the uncommitted entry keeps every byte that any shard writes. After 810 MiB of overwrites it has 805 MiB of a 900 MiB disk, while the store has 6 MiB and the other nodes' logs have 312 MiB. From then on the healthy database gets `disk_full`. Deleting keys or databases cannot help, because the space is in the log.

**Cause:** `Replica::compact_log` in crates/kuroshio-replica/src/replica/truncation.rs releases entries only up to the flushed applied index, so `request_compaction` does nothing for an unapplied entry. `Log::begin_sync` in crates/kuroshio-storage/src/log/mod.rs takes the minimum over all shards as `first_needed_segment`, so that entry keeps all later segments.

**Repeats:** 2 of 2 runs. Control (the same partition without that commit): 1,500 MiB are committed, all logs stay at 312 MiB, exit 0.

**Same mistake elsewhere (by reading):** any shard that waits with unapplied entries: the catalog's shard in a partition, the survivor of a lost quorum, and a restarted replica that waits for a dead voter. See also hung-disk-pins-other-logs.

**Suggested fix:** when a pinning shard cannot compact, append its retained entries again at the end of the log, as each segment already does with the Raft states, so that the old segments can be recycled.

**From a second reproduction, partly by reading:** any replica without a leader that holds an unapplied entry: the catalog's replica in the second of two regions while the first is down, a follower that is cut off from its leader, a shard that waits after a double failure or has lost two disks, and a replica that restarts without a quorum with unflushed entries. `hung-disk-pins-other-logs` shows a second trigger.
