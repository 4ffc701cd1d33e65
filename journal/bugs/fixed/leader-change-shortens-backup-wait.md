# A change of the leader late in a deletion's wait let it discard commits that a healthy follower lacked

- **Found by:** a model-run test of [the fix for moves](move-escapes-deletion-closure.md).
- **Symptom:** The leader changed 5.6 s into the wait, and its successor took commits until the next `Close`. The wait ended 1.4 s later, and the backup lacked 1 to 9 commits. That was 2 of 421 deletions beside random restarts,
  and 1 of 148 beside moves and drains.
- **Cause:** The timeout of 7 s restarted at another shard or after a failed request. The cluster client hides an election by its retries.
- **Fix:** The reply to a `Close` names the time at which the closure began, and the timeout restarts whenever that or the shard changes. So a wait ends unconfirmed only after 7 s in which the database took no commit.
- **Rejected:** A reply with the closure's age. At round-trip times at which the timeout equals the limit of 20 s, that age would never reach it.
- **Costs:** A deletion beside several changes of the leader can reach the limit of 20 s, and then fails with `unavailable` without beginning.
- **Test:** `timeout_of_the_wait_for_backups_restarts_at_a_new_leader` in the simulator's scenarios.
