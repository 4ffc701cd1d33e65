# A voter's snapshot fills its disk

Found by a model-run test.

- **Symptom.** A follower with 573 of 600 MiB free was paused while its shard grew by 300 MiB. It exited with ENOSPC, and so did every restart. The exit depends on timing. 46e4bfa has it too.
- **Cause, read from the code.** After a truncation of the log, `begin_outgoing_snapshots` does not check the snapshot's size. A voter's install pauses only in `Exhausted`, and `choose_disk_state` counts only log bytes, so the unflushed chunks can exceed the free space.
- **Fix.** Each write of chunks reserves from the [disk budget](../../decisions/disk-budget.md), which counts the unflushed ones.
- **Regression test.** `snapshot_does_not_fill_the_disk_of_a_voter`, on real processes.
