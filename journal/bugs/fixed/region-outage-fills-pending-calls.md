# An outage of one region makes a TypeScript client refuse small commits to healthy databases

Found by a model-run test. At 1,000 commits/s to a region that was cut off, commits to a local database ended as `overloaded` after 20 s.

**Cause.** All databases shared `maxPendingCallCount`, and each call to the region stayed for the total timeout. The Rust SDK had the same design.

**Fix.** In TypeScript, a new call at the limit ends the oldest one, if only the latter's database has answered nothing for the attempt timeout. That also works for more stalled databases than the limit. In Rust, whose limit is 1,000,000, stalled databases leave the last quarter to the others.

**Cost.** At the limit, a stalled TypeScript call can end as `unknown` before its total timeout.

**Test.** "the calls of a failed region leave room in maxPendingCallCount to others" in `sdk/typescript/test/isolation.test.ts`, and `stalled_databases_leave_a_part_of_the_pending_calls_to_others`.
