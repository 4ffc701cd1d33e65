# Requests waited for an activation that the target had lost

- **Found by:** a model-run test of disasters, on real processes.
- **Symptom:** The catalog and the target resumed from before a move. Every request timed out, and `status` was healthy.
- **Cause:** The source forwarded with a generation that the target never reached, and the comparison corrected a route only after an answer.
- **Fix:** After a description fails, the comparison follows the pointers, also for a pending change. The new shard's leader compares each database that is routed to it, and reports it as missing.
- **Test:** `rollback_at_every_step_of_two_moves_keeps_the_other_commits`, in `rollbacks::catalog_and_target`.
