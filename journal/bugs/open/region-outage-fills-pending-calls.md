# An outage of one region makes a TypeScript client refuse small commits to healthy databases

Found by a model-run test. `tests/known-issues/region-outage-fills-pending-calls.mjs` shows it. No fix has been tried.

**Severity:** a fault that spreads. It proves the first unproven lead of `sdks/LEADS.md`. The fix for `region-outage-blocks-local-range-reads` (`ConnectionLimiter`) does not cover it.

**Promise:** C30, "other regions' databases are unaffected". T7 documents the limit of 20,000 pending calls, but not that one region can take all of it.

**Trigger:** one client with default settings sends 1,000 small commits/s to 100 databases of another region, which is cut off.

**Seen:** from 20 s after the cut, 306 of 1,173 commits to a local database ended as `overloaded` ("the client has reached maxPendingCallCount 20000"), while a new client committed. Without the cut, none of 1,603 did.

**Cause (read):** `Dispatcher.sendRequest` (`sdk/typescript/src/dispatcher.ts`) has one limit for all databases, and each call to the region stays for `totalTimeoutMs`. So 667 calls/s fill it.
Rust's `Dispatcher::start_call` has the same design, at 33,000 calls/s (not run).

**Suggested fix:** reserve a part of the limit for databases that have had a recent answer or have no pending call. A share per database is not enough, because a region has many.

**Repeats:** 2 of 2 runs of `3fea47d4`; the control passed 2 of 2.
