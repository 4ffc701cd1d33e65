# At `maxPendingCallCount`, one failed call makes a TypeScript client refuse a healthy database's calls

Found by a model-run test of the [eviction of stalled calls](region-outage-fills-pending-calls.md). After a `database_not_found`, all commits to the new database ended as `overloaded` for 28 s.

**Cause.** Only a success cleared the wait that `AnswerTimes` records for a database. So it counted as stalled, and none of its calls was admitted to show otherwise.

**Fix.** The wait also ends with a node's final error, and when the database has no pending call.

**Rejected.** Counting a final error as an answer: a gateway also refuses an invalid request to a stalled database, which would stop the eviction of its calls.

**Test.** "does not mark a database as stalled at maxPendingCallCount" in `sdk/typescript/test/isolation.test.ts`.
