# A long poll waits for its whole `wait_ms` if a move's former home stops

Found by a model-run test. `tests/known-issues/feed-stalls-at-former-home.py` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** C33, a move keeps the feed; C30, "other regions' databases are unaffected"; C51, an event "reaches another region in RTT / 2 plus 30 ms".

**Trigger:** Consumers follow a database through a move, and its former home is paused afterwards. An ordinary fault, within one `wait_ms` of the move.

**Expected and actual:** Expected the next event within 5 s; the control takes 0.2 s. A poll with `wait_ms` 20,000 gets it after 19 s, even through the new home. One with 900 gets 503 `timeout` after 10 s, and a stream is 4 s late. A pause 3 s after the move still costs 16 s; one after 30 s costs nothing. So the ordinary long poll, which counts as fixed, has the longest stall.

**Repeats:** 3 of 3 runs; control 0 of 2.

**Cause** (read): `follow_sources` in `kuroshio-feed/src/task.rs` polls with `feed.id.route`, which names the former shard. Polls with `wait_ms` of 1,000 or more wait for that shared window, and `follow_route_changes` covers only their own fetches.

**Fix:** End a shared feed, and every request that waits at it, when the catalog's copy names another shard.
