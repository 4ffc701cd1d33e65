# HTTP/2 replies have no `Date`, so a TypeScript client with a slow clock never commits

Found by a model-run test. A TypeScript client whose clock was 2 hours slow, and whose `fetch` used HTTP/2, got `request_id_expired` for every commit.

**Cause.** The SDK corrects its ids with the `Date` header. `hyper` adds it for HTTP/1.1, but the gateway uses `h2` directly.

**Fix.** Every HTTP/2 response has `Date`.

**Cost.** One more header per response.

**Test.** `replies_of_both_http_versions_have_the_date`.
