# A voter's snapshot fills its disk

**Open.** Found by a model-run test. `tests/known-issues/voter-snapshot-fills-disk.py` shows it.

- **Symptom.** A follower with 573 of 600 MiB free was paused while its shard grew by 300 MiB. It exited with ENOSPC, and so did every restart. The exit depends on timing. 46e4bfa has it too.
- **Cause, read from the code.** After a truncation of the log, `begin_outgoing_snapshots` does not check the snapshot's size. A voter's install pauses only in `Exhausted`, and `choose_disk_state` counts only log bytes, so the unflushed chunks can exceed the free space.
- **Possible fix.** Also pause an install while `backlog_space_bytes` is 0, and let a voter use the reserve only while commits need it. No fix was attempted, for lack of time to test one.
