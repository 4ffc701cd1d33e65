# A leader with a slow clock returned an expired key to a strong read

- **Found by** `one_wrong_clock_neither_expires_a_key_early_nor_keeps_it`, after an unrelated change had altered its random draws. The key was 103 ms overdue.
- **Cause.** After a quiescent interval, the leader and the first follower to answer confirmed the barrier. The read used the quorum time although that was not current.
- **Fix.** In a database with deadlines, such a read repeats its barrier until the quorum time is current, for at most 50 ms.
- **Limit.** If the other voter takes longer, as with `survive = "region"`, the read still uses the slow time.
