# Three lagging `kv.watch` consumers block every KV call of a Deno process

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/kv-watch-blocks-connection.mjs` shows it.
- **Class:** crash or hang.
- **Trigger:** plain use, no fault. One `Deno.Kv` has three watch streams whose consumers stop reading or lag, as with `watch().pipeTo(...)`
  to stalled browsers. The watched key (4,000 bytes) is set about 430 times.
- **Expected:** as in the local store, a lagging watch coalesces updates, and other calls are not affected.
- **Actual:** `set` number 434 and a `get` of an unrelated key hang for 60 s, and then throw "failed to read response body".
  That `set` has committed. The node answers other clients meanwhile.
- **Cause:** `watch_keys` (`crates/kuroshio-gateway/src/kv_connect/watch.rs`) sends a frame per change for as long as HTTP/2 flow control permits.
  Deno sends all calls over one connection, with a window of 2 MiB per stream and 5 MiB per connection. Three unread watches hold the whole
  connection window, so no reply body can be sent. `ResponseSender::wait_for_capacity` (`connection/http2.rs`) resets each reply after `STALL_TIMEOUT`.
  HEADERS and PING frames are not flow-controlled, so `write_atomically` still commits the writes whose outcome it cannot deliver.
- **Repeats:** 4 of 4 runs with Deno 2.9. `--control` (the consumers keep up): 3 of 3 pass.
- **Variants (one run each; 20 watches, 1 KB set 20 times per second):** unread streams still blocked every call after 135 s. Consumers that await a
  `kv.get` and 200 ms per frame deadlocked after 17 s; all calls hung for 60 s, and then their loops threw.
- **Suggested fix:** keep watch frames out of the window that replies need. For example, end a watch's stream cleanly after a bounded number of
  bytes, far below 2 MiB: Deno reconnects only once its consumer has read them, and then gets the current state. At least list the limit in
  "Differences from Deno's local store", and reserve window capacity for the outcome before a write without an id is submitted.
