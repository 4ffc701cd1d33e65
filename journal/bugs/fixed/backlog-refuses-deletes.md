# A follower's catch-up counts as removals

Found by a model-run test.

- **Symptom.** A follower with 200 MiB free caught up on 24 MiB. Deletes and cancellations then got `disk_full`, also in another database, until it restarted. 46e4bfa passes, so this is a regression.
- **Cause, read from the code.** `monitor_disk` passes all log bytes since the reserve was reached as `written_bytes`, a backlog included, and resets the count only above the reserve.
- **Fix.** The [disk budget](../../decisions/disk-budget.md) counts only the entries that a leader proposed while it refused growth.
- **Regression test.** `removals_succeed_after_a_catch_up_below_the_reserve`, on real processes.
