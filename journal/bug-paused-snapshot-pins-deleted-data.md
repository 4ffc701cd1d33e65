# A snapshot that is paused at the disk reserve never ends, so deleting the database frees nothing and `disk_full` persists

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/paused-snapshot-pins-deleted-data.py` shows it.

**Class:** crash or hang.

**Trigger:** one node of three returns with an empty disk that has too little space for a 300 MiB database, so its learner's snapshot pauses at the reserve. The operator deletes that database, which was nearly all of the data. By reading, a `corrupt-TIME` directory on a half-full disk leaves too little space in the same way.

**Expected:** every store shrinks within seconds, the learner catches up, and the other databases commit again.

**Actual:** 60 s after the deletion nothing has changed. The stores still have 303, 307 and 142 MiB, the node is not ready, and the databases of the other shards still get `disk_full`, although the cluster holds almost no data.

**Cause:** `Replica::is_install_paused` in crates/kuroshio-replica/src/replica/snapshot_receiver.rs pauses without a time limit, and the learner keeps answering offers, so `OutgoingSnapshot::advance_transfer` in crates/kuroshio-replica/src/snapshot_source.rs never abandons the transfer. The learner keeps its partial copy of the state before the deletion, which is what fills its disk, and it accepts no entry. Each source keeps its view: a RocksDB snapshot and the pins of all history segments, which cover all shards of the node.

**Repeats:** 2 of 2 runs. Control (the same steps with a disk that is large enough): the space returns, exit 0.

**Same mistake elsewhere (by reading):** during the pause, no data that existed at its start leaves the disks of the healthy nodes, whichever shard deletes, overwrites or trims it. Their shared logs are pinned too; see hung-disk-pins-other-logs.

**Suggested fix:** abandon a transfer that has been paused for `ABANDON_TIMEOUT_US`: delete the partial copy, release the views, and start again with a backoff, from a current index, once the shard's estimated size fits.
