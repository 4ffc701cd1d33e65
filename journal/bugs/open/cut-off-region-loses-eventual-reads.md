# A region that is cut off stops answering eventual reads from its own replica

**Open.** Found by model-run tests. A cut-off replica cannot know of a deletion, so serving it would undo that fix. `tests/known-issues/cut-off-region-loses-eventual-reads.py` shows it.

- **Class:** availability regression under one ordinary fault, from 236ba51. It is the cost of [confirmed deletions](../fixed/kb11-read-of-deleted-database.md).
- **Trigger:** `survive = "region"`; one region is cut off for over 5 s. No database is deleted.
- **Expected:** 200 from the local replica, as in 46e4bfa.
- **Actual:** each read gets 503 `unavailable`, [without a wait](../fixed/cut-off-eventual-read-waits-for-timeout.md).
- **Repeats:** 2 of 2 on main; 0 of 1 with `--control`; 0 of 2 on 46e4bfa.
- **Cause:** `bind_read` makes the read strong without a read lease, and the leader is unreachable.
- **Suggested fix:** a setting for databases that prefer local reads.
