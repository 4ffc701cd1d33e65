# Administration calls of the Rust SDK do not leave a silent gateway

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/rust-admin-no-failover.mjs` shows it.
- **Class:** other promise (calls stall and time out although two of three gateways work).
- **Trigger:** one of three nodes is paused (SIGSTOP). The client, with `total_timeout` of 10 s, starts 30 `describe_database` calls and 30 `get_entry` calls.
- **Expected:** all calls succeed through the other gateways.
- **Actual:** all reads succeed, but 9 to 15 of the 30 descriptions end with "no reply within the total_timeout of 10s".
  By reading, with the default of 30 s they wait up to 20 s, until the HTTP/2 keepalive closes the connection.
- **Cause:** `Client::call_unary` (`crates/kuroshio-client/src/admin.rs`) awaits each attempt without `attempt_timeout`, and ignores that
  the dispatcher marks the gateway as silent meanwhile. Unary calls do not feed the silence detection either.
- **Repeats:** 4 of 4 runs. `--control` (no pause): 4 of 4 pass.
- **Elsewhere (by reading):** every user of `call_unary`: creation, update, move, deletion, listing and `revoke_token`. The TypeScript SDK changes gateway after 12 s.
- **Suggested fix:** start another attempt on the next gateway after `attempt_timeout` plus the server's wait, or once the gateway is silent. Keep the first attempt open.
