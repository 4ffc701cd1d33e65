# An unavailable region stalled a Rust client's calls to healthy databases

Found by model-run tests of the clients. Local commits took up to 27 s.

**Cause.** The gateway stopped reading a client's only stream at 64 MiB or 131,072 unanswered requests, whatever their database. The SDK added a copy
of each waiting call every 2 s.

**Fix.** Only unsent results stop the reading. The node's budget and the router refuse excess requests, as they do for HTTP batches; a client could
always exceed the stream's limit with further streams. The SDK keeps at most one attempt of a large call on each gateway, and moves a call that waits
in a queue to a shorter one. The slowest local commit then took 157 ms, against 152 ms through a separate client.

**Cost.** A burst beyond the node's memory gets `overloaded` and is retried, instead of waiting in flow control.

**Test.** `stream_is_read_beyond_its_requests_for_a_stalled_shard`, which replaces the test of the removed limit, and
`gateway_has_at_most_one_attempt_of_a_bulk_call`.
