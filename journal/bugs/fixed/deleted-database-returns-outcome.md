# A deleted database answered retries with their outcomes

Found by model-run tests of client histories.

**Symptom.** Through a gateway whose catalog copy lagged, a retry and a cancellation got `committed` and the popped values after the deletion had returned.

**Cause.** Records of UUIDv7s outlast a deletion, and were hidden only from the next creation on. A request with a record never reaches the sequencer, which tests the state.

**Fix.** A held reply that passes its read barrier in a deleted database becomes `database_not_found`. That covers stored and unapplied records.

**Test.** `deleted_database_returns_no_outcome_through_a_stale_copy`.
