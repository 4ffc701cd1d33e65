# A read with 10 ranges without a limit refuses any rank listing

Found by a model-run test. `tests/known-issues/default-range-limits-refuse-rank-query.mjs` shows it. No fix has been tried.

**Kind:** other promise (a minor one: a small request is refused with an unclear error).

**Promise:** A16, a read takes "100 ranges and 1,000 rank queries" and "lists at most 10,000 entries". api.md divides the default `limit` so that ranges without one stay within that bound.

**Trigger:** plain use. One read lists the inventories of the 10 players of a match, without a `limit`, and the top 3 of a ranked set.

**Expected and actual:** the read should return its 2 entries and 1 member. It gets 400, "the number of members that ranks may list is 3, expected 0..=0". The message names neither the ranges nor their default limits, which the caller did not write. With 9 ranges it works.

**Repeats:** 4 of 4; control passes 4 of 4.

**Cause:** (read) `ReadRequest::from_json` in `crates/kuroshio-json/src/read.rs` divides all of `MAX_READ_ENTRY_COUNT` among the ranges. The validation in `crates/kuroshio-proto/src/validation.rs` then gives the rank queries the remainder, which is 0.

**Fix:** subtract the rank queries' members and the explicit limits before dividing the rest among the ranges without a limit. Name both sums in the error.
