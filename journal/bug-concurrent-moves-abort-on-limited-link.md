# On a limited link, eight concurrent moves all abort, although they finish one after another

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/concurrent-moves-abort-on-limited-link.py` shows it.

- **Class:** crash or hang.
- **Trigger:** 2 regions, 150 ms, no loss, `bandwidth_mbit_per_s = 25`. Eight idle databases of 7.2 MB (and as much feed), led by one node, are moved together. No fault.
- **Expected:** all eight move. The link needs 37 s for their data.
- **Actual:** 32 times "a move is interrupted ... did not answer ... before the deadline"; after 96 s all eight are aborted and none has moved.
- **Cause (by reading):** the router repeats a chunk after `BULK_WAIT_MS` (2 s) plus a backoff (`transmit_request`, crates/kuroshio-routing/src/router/transmission.rs), while
  its first copy still waits in the bulk stream. Eight minimum windows (8 MiB, crates/kuroshio-moves/src/transfer.rs) already need longer than that, so copies fill the queue.
  Its delay passes `WINDOW_TIMEOUT` (15 s, `call_step`), the `Transfer` is dropped, and its successor sends the window again. Only a timely acknowledgment sets `progress_us`;
  `export_database` does not count an advanced cursor in the answer to `BeginImport`.
- **Repeats:** 4 of 4 (twice each at 10 and 25 Mbit/s, with 4.8 to 12 MB per database). `--control` (one after another) moves all eight in 93 s without an interruption.
  At 100 Mbit/s the concurrent moves finish (1 run).
- **Fix:** repeat a chunk only after the transport reports a loss or the target's leader changes; share one window among a node's moves per link; count an advanced cursor as progress.
