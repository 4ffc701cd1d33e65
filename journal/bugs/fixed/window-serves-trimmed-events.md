# A node with a subscriber served trimmed events for 10 s

**Found by** a model-run test of reads and feeds.

**Symptom.** With `feed_retention_ms` of 1,000, one node answered `feed_trimmed` after 1.2 s, while another returned the erased value until 10.2 s.

**Cause.** Windows and shared pages ignored the retention. A quiet window also dropped its events only when its poll returned, after 10 s.

**Fix.** The gateway uses a shared page only if its first event is within the retention, and otherwise asks the shard. A wrong clock can thus cost a request, but cannot trim an event early.
A quiet window has a timer for its oldest event. An event that `max_feed_bytes` has trimmed within its retention stays readable from a window for at most 5 s.

**Test.** `shared_tail_delivers_no_event_after_its_retention` in `crates/kuroshio-gateway/tests/server/feed.rs`.
