# A token that recreated its database got a final 403 from a lagging node

Found by model-run tests of the guards.

**Symptom.** An `admin` token of one name deleted and created its database. A node that had been cut off then refused its commit with `permission_denied`.

**Cause.** The node learned of the new database from the shard, before its copy of the catalog had the token's new binding.

**Fix.** Before a gateway refuses an `admin` token for its binding, or omits the database from a list, it reads the token from the catalog
(`binding_check.rs`). It answers `unavailable` if the binding has changed or the read fails. It does not continue with the new binding, because the request may
have been sent to the deleted database.

**Cost.** Each such refusal takes a coalesced lookup. Without the catalog, an earlier tenant's `admin` token gets 503 instead of 403.

**Test.** `stale_binding_causes_no_final_refusal`.
