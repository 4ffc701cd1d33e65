# Abandoning a snapshot flushes the store without space

**Open.** Found by a model-run test. `tests/known-issues/abandoned-snapshot-flushes-full-disk.py` shows it.

- **Symptom.** A learner with 30 MiB free and 30 MiB of another shard's unflushed writes exited with ENOSPC. 46e4bfa also exits, at the start of the install.
- **Cause, read from the code.** `abandon_paused_install` calls `flush_writes` without checking `has_flush_space`. The flush of a completed install lacks the check too; that case was not run.
- **Possible fix.** Defer the flush until `has_flush_space` is true, without weakening the durability of the install's state. No fix was attempted, for lack of time to test one.
