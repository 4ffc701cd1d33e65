# One invalid filter ends the other feed iterators that share its poll

Found by a model-run test. In both SDKs, a feed iterator threw the `invalid_request` of another iterator's filter.

**Cause.** Iterators share a poll before the cluster has accepted their filters, and the error of a poll ended all members at its position.

**Fix.** After `invalid_request` for a shared poll, each member polls alone until its next page. That replaces TypeScript's guess from the length of a filter.

**Cost.** One more poll per member after such a refusal.

**Test.** "an invalid filter ends only its own iterator" in `sdk/typescript/test/feed-filters.test.ts`, and `invalid_filter_ends_only_its_own_feed_stream`.
