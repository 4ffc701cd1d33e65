# On Deno with TLS, every retry used the same silent connection

Found by model-run tests of the clients. Behind a TCP balancer with one paused node, all commits were `unknown` for the 200 s observed.

**Cause.** Deno's `fetch` keeps one HTTP/2 connection per origin, and an abort only resets a stream.

**Fix.** The SDK passes an HTTP client without HTTP/2, so each open attempt has its own connection. Deno 1 offers that only with `--unstable-http`.

**Cost.** One connection per request in flight, as on Node.js.

**Test.** "on Deno, requests do not share the HTTP/2 connection of the global client".
