# An idle node hid its stalled disk, so a later restart of another node stopped the shard

Found by a model-run test.

- **Symptom:** The fsyncs of a node without writes hung, and it stayed a voter. Another voter restarted 30 s later, and waited for its answer, which needs an fsync.
- **Cause:** Only a pending write showed a stall.
- **Fix:** About every 2 s, one voter of each node writes its Raft state again, unless it has a pending write. The other replicas learn of a stall from it, as before.
- **Cost:** One fsync of under 200 bytes per 2 s on an idle node. A full disk and a sole voter make none.
- **Test:** `idle_member_whose_log_hangs_is_removed`.
