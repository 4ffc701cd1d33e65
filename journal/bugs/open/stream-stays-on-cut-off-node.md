# An event stream or `WatchChanges` on a cut-off node stays open and delivers nothing

Found by a model-run test. `tests/known-issues/stream-stays-on-cut-off-node.mjs` shows it. No fix has been tried.

**Severity:** hang after one ordinary fault. A subscriber, such as a cache, is stale for the whole partition and gets no signal.

**Promise:** A21 (streams equal the feed and outlast a failover) and A42 ("A gateway that reaches no leader answers 503"; a page that does not advance proves that there is no later event).
api.md does say that a comment "shows only that the gateway runs", and states A42 for polls. The `.proto` has no such warning for the empty pages of `WatchChanges`. A KV watch must end (D9), and does.

**Trigger:** the stream's node is cut off from the other two, which keep committing.

**Seen:** 50 s after the cut, `/readyz` is 503, and both streams are open without the acknowledged event, after 17 keep-alive chunks each. A KV watch on the same node ended after 16 s. Without the cut, all three deliver.

**Cause (read):** `fetch_page` (`service/page_stream.rs`) turns each retryable failure into an empty page. Only `Watcher::receive_frame` tests `is_feed_unreachable() && is_cut_off()`;
`stream_events` (`http/changes.rs`) and gRPC's `WatchChanges` do not.

**Suggested fix:** move that test into `PageStream::receive_page`: end the stream (with `unavailable` in gRPC) and retire its connection. Clients must already reconnect after any end.

**Repeats:** 2 of 2 runs of `3fea47d4`; the control passed 2 of 2.
