# When the target of a move fails, the source's node refuses the requests of all other databases for 16 s

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/stalled-move-fills-router.py` shows it.

- **Class:** other promise.
- **Trigger:** a database of 150 MB moves from us-east to us-west, and us-west is killed during the copy. `memory_mib` is 512.
- **Expected:** 10 commits/s to another database of us-east all commit.
- **Actual:** from 0.6 s to 16.9 s after the kill, the node of the source's leader refuses them (160 refusals) with 429 `overloaded`: `node 0.0 holds
  17299017 bytes of pending requests, and the database's 0 are its whole share of max_pending_bytes 16777215`.
- **Cause:** `Router::admit_request` (`crates/kuroshio-routing/src/router/admission.rs`) exempts move steps from the limit, but adds them to
  `pending_bytes`, against which all other requests are admitted. The window of one move grows to 16 MiB (`MAX_WINDOW_CHUNK_COUNT`,
  `crates/kuroshio-moves/src/transfer.rs`), which is the router's whole share, and its chunks stay pending for `WINDOW_TIMEOUT` (15 s).
- **Repeats:** 3 of 3. The control (the same outage without a move) exits with 0.
- **Elsewhere:** with `memory_mib = 2048` and 8 concurrent moves, one run had 146 refusals in 15 s. At 512 and without any fault, one chunk of 20 MB (the feed record of a large `delete_range`) made the node refuse its own catalog polls.
- **Fix:** account for move steps in a budget of their own, or limit the sum of a node's move windows to a fraction of the router's share.
