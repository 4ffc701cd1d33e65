# An idle node hides its stalled disk, so a later restart of another node stops the shard

Found by a model-run test. `tests/known-issues/idle-node-hides-stalled-disk.py` shows it. No fix has been tried.

**Kind:** hang.

**Promise:** C24, "A dead member leaves the voters after ... 10 s (silence, hung log)". C25, the shard then resumes after a second crash.

**Trigger:** In a region of 7 nodes, the fsyncs of a node hang that has no replica of the catalog or the control shard, and whose databases are idle. Another voter crashes 30 s later, and restarts at once with its disk. Two ordinary faults in sequence.

**Expected and actual:** Expected a commit, with 6 healthy nodes. Before the crash, `status` has no problem and the stalled node is still a voter. Afterwards nothing commits for 60 s: `shard S is recovering and waits for NODE`. With one commit per second, the node is removed and the shard resumes in 0.2 s.

**Repeats:** 3 of 3 runs; control 0 of 2.

**Cause** (read): `is_log_stalled` in `kuroshio-replica/src/store.rs` measures only pending writes. The stalled node cannot answer `Recover`, which needs an fsync.

**Fix:** Write and fsync a small record every few seconds on a node without other writes.
