# A failed creation blocks its name while its shard is down

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/kb29-pending-creation.py` shows it.

- **Class:** hang of one name.
- **Trigger:** two of the three nodes of us-west die between a creation's quorum probe and its write to the shard.
- **Expected:** the name, which is not listed, can be created in us-east or deleted.
- **Actual:** `PUT`, `GET` and `DELETE` all return 503, "shard 1.2 has not confirmed the change". Names whose probe had not yet succeeded can be created.
- **Cause:** `allocate_routes` (crates/kuroshio-catalog/src/lifecycle.rs) binds the name to the shard in the pending record, and every later change first needs
  `confirm_pending_records`.
- **Repeats:** 2 of 2. The control (the nodes die first) passes, so the runbook's statement that databases "can still be assigned" to a dead shard is outdated.
- **Fix (possible):** let a first creation that is still pending be replaced by a record with a new id and shard, and record the abandoned route for deletion when its
  shard returns. Gateways must then never route requests by a `Creating` record.
