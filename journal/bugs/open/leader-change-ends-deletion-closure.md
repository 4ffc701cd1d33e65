# A change of the leader after a deletion's wait for backups reopens the database

- **Found by:** reading, during [the fix for moves](../fixed/move-escapes-deletion-closure.md). It was reproduced in the pipeline only.
- **Symptom:** The shard gets another leader between the last `Close` and the `Delete`, which are a few round trips to the catalog apart. That leader takes commits, and the deletion discards those that the backup lacks.
- **Cause:** The closure is in the leader's memory.
- **Not built:** A closure in the shard's log, which needs a new format. A new leader cannot instead treat every database as closed, because that would stop all commits for 5 s.
- **Test:** `confirmed_closure_outlasts_a_change_of_the_leader`, which is expected to fail.
