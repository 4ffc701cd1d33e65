# A change of the leader after a deletion's wait for backups reopened the database

- **Found by:** reading, during [the fix for moves](move-escapes-deletion-closure.md).
- **Symptom:** The shard got another leader between the last `Close` and the `Delete`, which are a few round trips to the catalog apart. That leader took commits, and the deletion discarded those that the backup lacked.
  On processes with 800 ms to the catalog, `restore` refused the end of the database after 4 of 4 stops of the leader (SIGTERM or SIGKILL), because the backup lacked 39 to 42 commits. With the fix, 4 of 4 restores were complete.
- **Cause:** The closure was only in the leader's memory.
- **Fix:** The shard confirms a `Close` once a batch has stored its time at the optional end of the descriptor. That batch takes no sequence number and reserves no disk space.
  A new leader that loads such a descriptor keeps the database closed until 5 s after the start of its epoch. The next request, the deletion or an age of 60 s ends the stored closure.
- **Rejected:** A new leader that closes every database stops all commits for 5 s. An end in quorum time would spend a part of the 5 s on the election, and a wrong clock could extend it without a bound.
  A test of the leader's cluster version is unnecessary, because a gateway sends `Close` only from version 8.
- **Costs:** The deletion of a followed database needs one more commit. To keep that within the timeout of 6 round trips, a `Close` passes one read barrier instead of two or three.
  After an abandoned deletion, each new leader within 60 s refuses the database's commits for 5 s, until one has committed. With a kill of the leader and the gateway, the next commit took 8 s instead of 3 s.
- **Remains:** [A `Delete` that arrives after those 5 s](../open/delayed-deletion-outlasts-closure.md). A wait that ends by its timeout stores no closure, but its backup lacks commits in any case.
- **Tests:** `confirmed_closure_outlasts_a_change_of_the_leader` and those that follow it, and the scenarios `new_leader_continues_the_closure_of_an_abandoned_deletion_for_a_bounded_time` and `closure_is_stored_within_the_timeout_at_a_high_rtt`.
  `seal_that_is_queued_before_a_closure_is_refused` now expects the same reply after the commit.
