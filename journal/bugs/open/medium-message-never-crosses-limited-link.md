# A commit or read of up to 128 KiB never crosses a link whose queue is smaller than the message

Found by a model-run test. `tests/known-issues/medium-message-never-crosses-limited-link.py` shows it. No fix has been tried.

**Kind:** hang (permanent timeouts).

**Promise:** B7, "A commit takes one or two round trips"; C65, "at most 0.04% stay undelivered"; C66.

**Trigger:** plain use on an idle, lossless link between regions. With `bandwidth_mbit_per_s`: 30 kB at 2 Mbit/s, 110 kB at 8, 130 kB at 10.
Also 110 kB at 100 Mbit/s with a 5 ms queue (`tc tbf rate 100mbit burst 3000 limit 62000`).

**Expected and actual:** the link carries 110 kB in 0.11 s. The commit and the read get only 503 `timeout`, on every retry for 44 s.
Small commits and those of 200 kB succeed. A region-survivable database stalls for up to 6 s.

**Repeats:** 4 of 4 runs (one commit arrived after 25 s); control (200 kB) 0 of 2.

**Cause** (read): `connector.rs`, `select_queue`, puts messages up to `MAX_MEDIUM_MESSAGE_BYTES` in datagram queues, which lack the stream fallback of `LargeMessagePolicy`.
The window of 16 MiB paces them at 1 Gbit/s, so the queue drops the same tail of every transmission, with its parity. Retransmissions are new units.
`DelayController::finish_round` needs three consecutive congested rounds, which the router's backoff prevents.

**Fix:** after any unit that lost more than its parity, send fragmented messages of every queue on streams, or send every retransmission on one. Test sizes from 2 to 128 KiB against short queues.
