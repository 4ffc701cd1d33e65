# A cut-off or stopping gateway answered long polls with an empty page

Found by model-run tests of client histories.

**Symptom.** For 17 s after a commit was acknowledged elsewhere, polls with `wait_ms=1000` on a cut-off gateway got 200 without events.

**Cause.** Long polls wait on the database's shared tail, and took its silence for the end of the feed. A shutdown also returned an empty page.

**Fix.** A poll returns an empty page only after the leader has named the latest sequence number, in reply to a request that started after
the poll (`service/feed_end.rs`). The polls of one tail share that request. If the tail has missed an event, the poll reads it from the shard.
At a shutdown, the poll asks the shard once more. The keep-alives of streams stay unconfirmed, because they must continue through a failover.

**Cost.** An empty page can take one more round trip. Each gateway sends about one more request per database and `wait_ms`.

**Tests.** `long_poll_returns_an_event_that_the_tail_has_missed` and the three tests after it. The checker now compares empty pages with real time.
