# One cut-off node stalls Rust `watch_changes` streams for 42 s, so that they lose events to `FeedTrimmed`

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/rust-feed-pinned-to-cut-off-gateway.mjs` shows it.
- **Class:** other promise (a feed consumer loses events although the database and two of three gateways work throughout).
- **Trigger:** default client settings. One node is cut off from its peers, and clients still reach it. The feed covers about 25 s
  (`max_feed_bytes` of 50 MB at 2 MB/s; the default covers 43 s at 100,000 purchases/s). 12 clients follow it, each with all three URLs.
- **Expected:** all 12 streams deliver every event, as they do when that node is killed.
- **Actual:** 3 to 6 streams deliver nothing for 42 s, and then end with `FeedTrimmed` ("after is 294, but the oldest retained event is 1906").
- **Cause (by reading):** `Subscription::read_page` (`crates/kuroshio-gateway/src/service/subscription.rs`) answers the first poll with an empty page
  after 20 s, although its tail cannot reach the shard. `FeedAffinity::start_poll` (`crates/kuroshio-client/src/feed_affinity.rs`) sends the next
  poll to the same gateway, whose heartbeats keep it responsive. That poll moves only after `WATCH_WAIT_MS` plus `attempt_timeout` (22 s).
  The affinity never learns from a failure, so each later poll starts there again.
- **Repeats:** 4 of 4 runs. `--control` (the node is killed instead): 3 of 3 pass.
- **Elsewhere:** TypeScript iterators stalled for about 20 s in the same fault, and then stayed on a healthy gateway (one run).
- **Suggested fix:** answer a poll with a retryable error, not an empty page, if the tail has no recent answer from the shard. In the SDK,
  keep polls on the gateway that last delivered a page, and shorten `WATCH_WAIT_MS` as in the TypeScript SDK.
