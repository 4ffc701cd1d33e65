# A TypeScript feed filter within the limits delivers nothing, and on Deno reports no error

Found by a model-run test. `tests/known-issues/large-feed-filter-never-delivers.mjs` shows it. No fix has been tried.

**Kind:** hang.

**Promise:** A40: "`prefix`, `prefixes` and `keys` (1,000 each, 64 KiB) select changes". T11: `watchChanges` "is gapless, with filters and positions", and "throws final errors".

**Trigger:** plain use, no fault. A game server watches `["player", UUID, "inbox"]` for 1,000 players. The keys have 53,000 bytes together, and the URL has 79,000 characters. From about 830 such keys it exceeds 64 KiB.

**Expected and actual:** expected the event of a commit to one of the keys. On Deno the iterator yields nothing and throws nothing, also after `totalTimeoutMs`. On Node.js it throws `unexpected_response`, with "HTTP 414" or "HTTP 431" and no cause. `getChanges` fails too, on Deno as a retryable `unavailable`.

**Repeats:** 4 of 4 runs; control 0 of 2.

**Cause** (read; Deno's error was observed): `Database.#requestChanges` (`sdk/typescript/src/database.ts`) sends the filter as percent-encoded JSON in the query, which is longer than the encoded keys that the limit counts. A node accepts a head of 64 KiB. Deno's `fetch` throws `TypeError: Invalid URL` before it sends anything. `HttpCarrier.#handleNetworkError` treats every such exception as a retryable network error. `Group.fetchPage` (`feed-groups.ts`) repeats retryable errors for ever. Rust is not affected.

**Fix:** accept the filter in a request body, which also avoids proxies' limits of 8 KiB. Until then, throw a `RangeError` for an oversized URL, and document the real limit.
