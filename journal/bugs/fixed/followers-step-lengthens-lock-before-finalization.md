# Below cluster version 8, a false step of both followers lengthened a lock

- **Found by:** reading the code, as the remainder of [an earlier fix](mixed-cluster-lengthens-lock.md). The simulator then reproduced it.
- **Symptom:** The wall clocks of both followers stepped ahead by an hour, and the other nodes outvoted that. The correct leader granted a lock that lasted an hour longer.
- **Cause:** A follower cannot report a dispute below version 8, so the two pending steps counted as a quorum of undisputed clocks.
- **Fix:** Below version 8, a follower's pending step supports the start of a TTL only as far as the leader's clocks have reached that time. The bundle gets `unavailable`, as at version 8.
- **Failed attempt:** Limiting a follower's whole time by the leader's refused TTLs under a leader with one slow clock.
- **Cost:** Until the finalization, a true step of over 10 s on both followers refuses TTLs until the leader's clock makes it too, or the followers adopt it.
- **Test:** `ttl_is_refused_while_two_followers_share_an_outvoted_step`, at both versions.
