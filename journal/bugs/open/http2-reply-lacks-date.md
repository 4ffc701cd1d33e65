# HTTP/2 replies have no `Date`, so a TypeScript client with a slow clock never commits

Found by a model-run test. `tests/known-issues/http2-reply-lacks-date.py` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** T15: "With a local clock slower than the retention, the first commits get `request_id_expired`, and later ids use the gateway's time". RFC 9110, section 6.6.1, also requires `Date` in 2xx and 4xx replies.

**Trigger:** one fault of the client. Its clock is 2 hours slow, and its `fetch` uses HTTP/2. The script passes such a `fetch` on Deno. A runtime whose global `fetch` negotiates HTTP/2 over TLS should behave alike; that was not run.

**Expected and actual:** expected one refusal and then commits, as over HTTP/1.1 (9 of 10). All 10 commits get `request_id_expired`, and the client never corrects its ids.

**Repeats:** 4 of 4 runs; control 0 of 4.

**Cause:** `hyper` adds the header for HTTP/1.1. `send_response` and `send_refusal` in `crates/kuroshio-gateway/src/connection/http2.rs` use `h2` directly, and add only `Content-Length`. `recordExpiredId` in `sdk/typescript/src/request-id.ts` has no other source of the time.

**Fix:** add `Date` to HTTP/2 replies, or put the cluster's time into the `request_id_expired` error, which no proxy replaces. Run the SDK's tests over both HTTP versions. A second difference is that HTTP/2 never answers `Expect: 100-continue`.
