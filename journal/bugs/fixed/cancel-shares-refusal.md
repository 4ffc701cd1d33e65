# A cancellation got the quota refusal of the commit that it cancelled

Found by model-run tests of client histories.

**Symptom.** A commit and its cancellation in one batch both got `request_id_quota_exceeded` or `rate_limited`, so the id stayed unknown.

**Cause.** All operations with one id join the first, and its refusal went to all of them. Lookups and `disk_full` took the same path.

**Fix.** A waiter records its operation, and only copies of the refused one get the refusal. Cancellations and lookups are admitted again.
A different bundle under the id gets `unavailable`, because a joined copy keeps only its hash.

**Tests.** `tests/refusals.rs` of `kuroshio-pipeline`.
