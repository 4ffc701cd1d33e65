# Cancelled HTTP/2 replies exhausted their token's share

Found by model-run tests of the gateway's memory reservations.

**Symptom.** A connection with one event stream cancelled 22,000 replies that waited for its window. The idle node then refused the
token's commits with 429.

**Cause.** Each such stream counted 1 KiB until its connection closed. The count covered a leak in `h2` 0.4.21, known from its source:
`assign_connection_capacity` dequeues a reset stream without freeing its entry, and only the drop of a handle could free it later.

**Fix.** `stream_table.rs` keeps the handle of such a stream until it has left the queue, and counts only those handles. The queue is
FIFO, so a stream has left it once a later one gets capacity. A request body now returns its window when it is dropped, because the
kept handle would delay that.

**Rejected.** Resetting the count alone leaves the leak outside every budget. A `GOAWAY` at a threshold ends healthy event streams.

**Cost.** One lock of the connection's own mutex per reply chunk; not timed. The peak of a connection's concurrent streams still
stays reserved, at 1 KiB each, until it closes.

**Test.** `cancelled_replies_are_released_while_their_connection_stays_open`. The resident memory of a node stayed at 62 MiB
during 250,000 cancellations (one run).
