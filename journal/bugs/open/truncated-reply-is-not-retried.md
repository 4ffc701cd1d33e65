# The TypeScript SDK fails a read for good when its node dies behind nginx

Found by a model-run test. `tests/known-issues/truncated-reply-is-not-retried.py` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** T6: "a network error ... changes gateway"; `retries.md`: "A connection breaks: its calls move to other gateways at once".

**Trigger:** an ordinary fault. The client's one URL is nginx 1.22, which speaks its default HTTP/1.0 to three nodes. A node is killed while it sends a read of more than 4 MiB of values. The script limits the proxy's rate to widen that window.

**Expected and actual:** expected a retry and 100 entries, as with `proxy_http_version 1.1`. The read throws `unexpected_response` with `retryable: false`, while two nodes and the database are available.

**Repeats:** 4 of 4 runs; control 0 of 4.

**Cause:** `read_entries` in `crates/kuroshio-gateway/src/http/data.rs` streams such a reply without `Content-Length`. In HTTP/1.0 a close ends the body, so nginx delivers the truncated text as a complete 200. `interpretResponse` in `sdk/typescript/src/response.ts` makes an unparsable reply retryable only for 408, 429 and 5xx. `Call.handleResult` then fails the call, because every URL has answered that way.

Only read: `get_changes` streams some pages in the same way, so `watchChanges` would throw instead of resuming (T11).

**Fix:** treat a 2xx with the type `application/json` whose body does not parse as a network error. `describeBatchFailure` already retries a batch that ends early.
