# An event stream or `WatchChanges` on a cut-off node stays open and delivers nothing

Found by a model-run test. 50 s after its node was cut off, an event stream and a `WatchChanges` were still open, without the events that the other nodes had committed.

**Cause.** `PageStream` turned each retryable failure into an empty page. Only the KV Connect watch tested whether its node is cut off.

**Fix.** That test is now in `PageStream::receive_page`, so every stream ends and retires its HTTP/2 connection. That took 16 s.

**Cost.** None: clients must already reconnect after any end.

**Test.** `feed_streams_end_and_failed_calls_close_their_connection_only_on_a_cut_off_node`.
