# After a commit while a majority's clocks were ahead, nothing in that database expires until real time catches up

**Open.** Found by model-run tests. `tests/known-issues/keys-outlive-corrected-clocks.py` shows it.

- **Cause:** commit times never decrease, and deadlines count from them.
- [The refusal of new ids](../fixed/corrected-clocks-refuse-commits.md) is fixed, unless the fault outlasted `request_retention_ms`.
- `status` names such a database, and fails (`status_names_a_database_whose_commit_time_is_ahead_of_the_clocks`).

## Attempts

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
