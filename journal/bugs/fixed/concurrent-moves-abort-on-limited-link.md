# On a limited link, eight concurrent moves all aborted

Found by model-run tests of the core.

- **Symptom:** at 25 Mbit/s, eight moves that needed 37 s of the link were all aborted after 96 s.
- **Cause:** the router repeated each chunk after 2 s while it still waited in the bulk stream. The queue's delay then passed the step's timeout of 15 s, and only a timely acknowledgment counted as progress.
- **Fix:** [a chunk in transit](../../decisions/messages-in-transit.md) is not repeated, and its deadline measures the silence of the peer. The queued chunks of an interrupted transfer are withdrawn, and an advanced cursor counts as progress.
  The moves do not share one window, because a long queue no longer harms them.
- **Test:** `move_completes_although_each_chunk_takes_longer_than_the_timeout_of_a_step`.
