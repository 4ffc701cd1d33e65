# A feed filter within the documented limits is refused over HTTP, with an empty reply

Found by a model-run test. `tests/known-issues/feed-filter-exceeds-request-head.py` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** A40: "`prefix`, `prefixes` and `keys` (1,000 each, 64 KiB) select changes". A14: an exceeded limit is 400 or 413. A17: "Each error is `{status, reason, message}`".

**Trigger:** plain use. `watchChanges` of the TypeScript SDK gets 1,000 keys of the form `["player", UUID]`. They have 46,000 bytes, as `FeedFilter::validate_limits` counts them.

**Expected and actual:** expected the selected event, as with 900 keys. The node answers 414 or 431 without a body, and the iterator throws `unexpected_response`. The error names no limit, and looks like the page of a proxy.

**Repeats:** 4 of 4 runs; control 0 of 4.

**Cause:** the filter travels only in the query string (`ChangesParameters` in `crates/kuroshio-gateway/src/http/changes.rs`). As percent-encoded JSON it has 66,003 bytes, and exceeds the head limit of 64 KiB, which `hyper` and `h2` enforce before any handler. Non-ASCII text triples, so HTTP carries as little as a third of the stated size. A test with a raw HTTP/2 client showed that a query of 200,000 bytes closes the connection, with its other calls.

**Fix:** accept the filter in the body of a `POST`, and use that for long filters, which also avoids the 8 KiB limit of proxies. Otherwise state the real limit, check it in the SDK, and document 414 and 431.
