# Abandoning a snapshot flushes the store without space

Found by a model-run test.

- **Symptom.** A learner with 30 MiB free and 30 MiB of another shard's unflushed writes exited with ENOSPC. 46e4bfa also exits, at the start of the install.
- **Cause, read from the code.** `abandon_paused_install` calls `flush_writes` without checking `has_flush_space`. The flush of a completed install lacks the check too; that case was not run.
- **Fix.** The flush is skipped unless the [disk budget](../../decisions/disk-budget.md) has its space. The last chunks need a reservation, and the removal of a replica waits.
- **Regression test.** `abandoned_snapshot_does_not_flush_without_space`, on real processes.
