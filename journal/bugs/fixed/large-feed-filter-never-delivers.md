# A TypeScript feed filter within the limits delivers nothing, and on Deno reports no error

Found by a model-run test. `watchChanges` with 1,000 keys of 53 bytes threw `unexpected_response` on Node.js, and waited for ever on Deno.

**Cause.** The URL had 79,000 characters. Deno's `fetch` refuses that with a `TypeError`, which the SDK retried as a network error.

**Fix.** A poll whose path exceeds 7,500 characters uses the [`POST` route](feed-filter-exceeds-request-head.md). After the 405 of an earlier release it falls back to the URL if that fits, and otherwise throws an error that names the limit.

**Cost.** Until the upgrade, such a poll takes two requests.

**Test.** `sdk/typescript/test/feed-filters.test.ts`, and "a long filter falls back to the URL on a node of an earlier release" in `sdk/typescript/test/isolation.test.ts`.
