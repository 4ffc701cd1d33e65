# A move that ended during a deletion let it discard commits that a healthy follower lacked

- **Found by:** a model-run test.
- **Symptom:** Without a fault, a move was sealed between the last `Close` and the `Delete`. The target acknowledged commits, the deletion discarded them, and `restore` refused the end of the database.
  With restarts of nodes, a move during the wait had the same effect in 2 of 73 deletions.
- **Cause:** The closure is in the memory of the source's leader, so the target had none. The seal also takes a sequence number. The 7 s of the wait included the time at the source, although the target waits 5 s for leases.
- **Fix:** A closed database answers a seal with `unavailable`, and the driver repeats it. The sequencer drops a seal that was queued before the closure. The timeout of the wait restarts when the database has another shard.
- **Costs:** A move pauses until the deletion arrives, or for 5 s after the last poll of an abandoned one. A deletion that follows a seal can take longer than 7 s, within the limit of 20 s.
- **Related:** [A change of the leader](leader-change-ends-deletion-closure.md) also ended a closure.
- **Tests:** `closed_database_is_sealed_only_after_its_deletion_or_the_end_of_the_closure`, `seal_that_is_queued_before_a_closure_is_refused`, `timeout_of_the_wait_for_backups_restarts_at_the_target_of_a_move`.
