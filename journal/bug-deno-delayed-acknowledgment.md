# Small sequential calls from Deno over HTTP/2 wait over 40 ms for a delayed TCP acknowledgment

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/deno-delayed-acknowledgment.mjs` shows it.
- **Class:** other promise (latency). Plain use, no fault. It affects stock `Deno.openKv` with or without TLS, and the TypeScript SDK on Deno with TLS, the default of `init`.
- **Trigger:** one call at a time to a database in the client's own region, on an idle cluster.
- **Expected:** 1 to 3 ms. **Actual** (medians in ms):

  | | SDK commit | SDK read | KV `sum` | KV `get` |
  |---|---|---|---|---|
  | TLS | 47 | 46 | 45 | 45 |
  | `--plaintext`, and `kuroshio dev` on loopback | 2 to 3 | 1 to 2 | 45 | 45 |
  | `--control`: TLS, and `quickack 1` on the nodes' routes | 3 | 2.5 | 2.7 | 1.4 |

- **Cause:** Deno 2.9.10 sets `TCP_NODELAY` to 0, and writes HEADERS and DATA separately (`strace`). Nagle's algorithm holds DATA until HEADERS is acknowledged.
  The node sends nothing until it has the body (`serve_http2` in `crates/kuroshio-gateway/src/connection/http2.rs`), so its kernel delays that acknowledgment.
  The project timed Deno's latency only against a home 150 ms away, where the delay does not occur (153 to 155 ms here); probably the slow replies
  take the socket out of its delayed-acknowledgment mode.
- **Repeats:** 2 of 2 runs with TLS, and 3 of 3 without. `--control`: 2 of 2 pass.
- **Suggested fix:** on HTTP/2 connections, set `TCP_QUICKACK` after a read that leaves a request without its body; the option is not permanent.
  Measure the cost for `Exchange`. The control shows that the node's side alone can remove the delay.
