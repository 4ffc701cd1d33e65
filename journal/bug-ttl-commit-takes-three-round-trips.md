# A commit with `ttl_ms`, and every commit beside it, takes three round trips on a region-survivable database

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/ttl-commit-takes-three-round-trips.py` shows it.

- **Class:** latency regression under plain use, from 09efc4e. No answer is wrong.
- **Trigger:** `survive = "region"`, a client in another region, and any writes with `ttl_ms` (here 1 hour, so nothing expires). No fault.
- **Expected:** at most 2 round trips, as in 46e4bfa.
- **Actual**, medians at 150 ms:

| Commit | 46e4bfa | main | main, `--control` |
|---|---|---|---|
| No `ttl_ms` | 303 ms | 304 ms | 304 ms |
| With `ttl_ms` | 303 ms | **458 ms** | - |
| No `ttl_ms`, beside 50 commits/s with `ttl_ms` on another key | 303 ms | **442 ms** | 305 ms |

  With regions 30 ms and 265 ms from the home, a commit with `ttl_ms` at the home takes 64 ms (46e4bfa: 33 ms). If the clock of the leader or the near follower is 200 ms ahead it takes 250 ms,
  and 300 ms with a larger error (46e4bfa: 33 ms).
- **Repeats:** 3 of 3 on main (one on kuroshio-main-2); 0 of 1 with `--control`; 0 of 1 on 46e4bfa.
- **Cause:** `QuorumTime::permits_stamp` is false for every `Expiry::AfterMs`, so `Sequencer::cut_batch` waits for a heartbeat round before it stamps, and replication follows serially. The queue is FIFO, so all later inputs wait too.
- **Suggested fix:** let inputs that need no round pass those that wait (concurrent bundles have no order, W6). For the TTL itself, overlap the round with replication, or count from a recent upper bound plus a margin and verify it with the acknowledgments. Otherwise list it as a known issue.
