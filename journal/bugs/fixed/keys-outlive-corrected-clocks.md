# After a commit while a majority's clocks were ahead, nothing in that database expired until real time caught up

- **Found by** model-run tests. The same step also removed keys early.
- **Cause.** Commit times followed every step of the wall clocks. They never decrease, and deadlines count from them.
- **Fix.** [A node's time does not follow steps](../../decisions/node-clock.md). That entry also argues why a majority that starts with wrong clocks has
  no fix. Such a database fails `status` and refuses TTLs.
- **Tests.** `step_of_most_wall_clocks_neither_removes_nor_retains_a_key`, `database_whose_commit_time_is_ahead_of_the_clocks_fails_the_status_and_refuses_ttls`.

## Earlier attempts

Two prototypes kept the time of the correction in the leader's memory. Both passed the script, and both failed
`step_back_of_all_clocks_expires_no_key_early`, which the present code passes. Its key has a TTL of 60 s, and is read after 54 s.

| Option | Result |
|---|---|
| Advance the commit time at the real rate, with an offset | Built. A key from before a lead of 30 s was gone. The commit time also stays ahead for ever |
| Advance it at 1/100 of the real rate until the clocks reach it, and scale new deadlines likewise | Built. A key that was written while all clocks were 30 s *behind* was gone |
| Count new TTLs from the real time, with a second time for expiry | Not built. It has the second failure, and keys would be present at commit times after their deadlines |
| Advance it at the real rate, only while a key from after the correction is pending, and never past an older key's deadline | Not built. One older key still delays all later deadlines. Under steady writes with TTLs the clocks never catch up, so absolute deadlines, as Deno KV sends them, would pass early for ever |
| Remove a key once the monotonic clocks have measured its TTL | Not built. It would be absent at a commit time before its deadline |
| Lower the commit time | Not built. A key that was absent but not yet removed would reappear |

The failures have two causes. A shard cannot tell the correction of fast clocks from the start of slow ones. And a deadline just after the
commit time may belong to an old key with a long TTL, so no commit time may pass it before the real time does. Trimming by elapsed time would
likewise need each record's real age, which is not stored. A late expiry loses no data, so it was kept.
