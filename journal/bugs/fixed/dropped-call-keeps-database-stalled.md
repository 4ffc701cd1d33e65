# A Rust client kept refusing a database whose stalled call was dropped

Found by reading.

- **Symptom.** Above three quarters of `max_pending_call_count`, new calls to that database were `overloaded` until the dropped call's deadline.
- **Cause.** Only an answer or that deadline ended the stall, and no call remained that could be answered.
- **Fix.** `StalledDatabases` records the overdue call instead of its deadline, and refuses only while a caller waits for it.
- **Test.** `dropped_call_does_not_keep_its_database_stalled`.
