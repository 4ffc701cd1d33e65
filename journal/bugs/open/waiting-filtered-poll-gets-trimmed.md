# A change of settings ends a caught-up long poll with `feed_trimmed`

Found by a model-run test. `tests/known-issues/waiting-filtered-poll-gets-trimmed.mjs` shows it. No fix has been tried.

**Kind:** other promise. A consumer that has missed nothing must read its whole state again.

**Promise:** A40: "With `omit_empty`, omitted events end no wait and still advance `position`." C7 alone would permit the answer, because the poll's original position is trimmed by then.

**Trigger:** plain use, where a poll waits longer than the feed's effective retention. api.md's own example keeps 43 s, and `wait_ms` may be 60 s. Here the retention is 10 s. A poll with `omit_empty` waits for one key, while another changes for 13 s. Then `max_size_bytes` is raised, and the key is written.

**Expected and actual:** expected 200 with that event, as without the change. Actually 410: "after is 1, but the oldest retained event is 21".

**Repeats:** 4 of 4 runs; control (no change of settings) 0 of 4. A move did not trigger it in 1 run.

**Cause** (read, not shown): in `Subscription::read_page` (`kuroshio-gateway/src/service/subscription.rs`), `wait_for_event` returns `start`, up to which no event is selected. If `is_feed_usable` then fails, because the revision has changed, or the window has failed, `fetch_page` continues from `self.after` and discards that progress. Streams and watches lose up to 5 s in the same way.

**Fix:** advance `self.after` to `start` before the fallback, which the shard verifies anyway. Let `is_feed_usable` compare incarnations, not revisions.
