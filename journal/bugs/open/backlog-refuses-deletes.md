# A follower's catch-up counts as removals

**Open.** Found by a model-run test. `tests/known-issues/backlog-refuses-deletes.py` shows it.

- **Symptom.** A follower with 200 MiB free caught up on 24 MiB. Deletes and cancellations then got `disk_full`, also in another database, until it restarted. 46e4bfa passes, so this is a regression.
- **Cause, read from the code.** `monitor_disk` passes all log bytes since the reserve was reached as `written_bytes`, a backlog included, and resets the count only above the reserve.
- **Possible fix.** Exclude the entries that were already committed when they arrived, or reset the count when a catch-up ends. No fix was attempted, for lack of time to test one.
