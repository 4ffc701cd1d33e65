# One invalid filter ends the other feed iterators that share its poll

Found by a model-run test. `tests/known-issues/invalid-filter-ends-other-iterators.mjs` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** R10 and T11: "`watchChanges` is gapless, with filters and positions; it resumes through outages, ends on abort and throws final errors." `feed-groups.ts` states that a filter's "refusal must not end other iterators".

**Trigger:** bad input, and a rare combination. A client of either SDK starts two iterators at one position. One filter has a bigint part of 620 digits, such as an unchecked player id, which exceeds the limit of 255 bytes.

**Expected and actual:** expected the next event for the valid iterator. It throws the other iterator's `invalid_request`, which in TypeScript quotes the other filter.

**Repeats:** 4 of 4 runs; control 0 of 2.

**Cause** (read): `Member` (`sdk/typescript/src/feed-groups.ts`) keeps a filter out of shared polls only above 800 characters, but a bigint is invalid from 615 digits. `absorbIfCompatible` joins groups with equal starts before the cluster has accepted their filters, and `distributeError` fails every member at that position. In Rust, `open_feed_stream` (`feed_groups.rs`) calls `FeedFilter::validate_limits`, which checks sizes but not tuples; `distribute_page` then fails them alike.

**Fix:** after `invalid_request` for a poll with several members, let each repeat it alone. That covers every limit without copying it into the SDK.
