# On Deno with TLS, the TypeScript SDK sends every retry on the same silent connection

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/retries-reuse-silent-connection.mjs` shows it.
- **Class:** lasting outage of a client after one node's fault, although two of three nodes work. No false outcome.
- **Trigger:** the client has one `https` URL, that of a TCP balancer. The node behind its connection is paused (SIGSTOP). The balancer sends new connections
  to the other nodes and keeps established ones.
- **Expected:** a commit after about 2 s, as on Node.js 26, on Bun, and on Deno without TLS (2.5 s after the pause, one run each).
- **Actual:** every commit is `unknown` after 30 s, for all 200 s observed. The client opens no new connection. A new process commits through the same URL.
- **Cause:** with TLS, ALPN selects HTTP/2, and Deno's `fetch` keeps one connection per origin. `createSender` (`sdk/typescript/src/http.ts`) uses the
  global `fetch`. An abort only resets a stream, and nothing discards the connection, so all attempts and `/readyz` probes use it.
- **Repeats:** 2 of 2 runs. `--control` (no TLS) passes, as does `--runtime=` with Node.js 26 or Bun.
- **Elsewhere (by reading):** with direct URLs, a NAT or firewall that silently drops established connections stops the client until the kernel's
  retransmission timeout (about 15 minutes). `config.fetch` with Node.js 26 also uses HTTP/2.
- **Suggested fix:** on Deno, use HTTP/1.1: `Deno.createHttpClient({ http2: false })`, or `node:https`. That should also remove the SDK's part of
  `deno-delayed-acknowledgment.md`. Alternatively, replace the HTTP client of a gateway when it becomes suspected.
