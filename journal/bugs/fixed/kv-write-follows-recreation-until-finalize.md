# Until `cluster finalize`, a Deno KV write under a string id can apply in two databases

**Found by** reading, as the remainder of [the binding of KV clients](kn9-deno-rebinds-to-recreated-database.md).

**Symptom.** A client repeats the metadata exchange between two copies of one write, and the name is recreated meanwhile. Both copies apply.

**Cause.** Below cluster version 8, the exchange at `/kv/NAME` names the current incarnation, as `3fea47d4` does.

**Why it is open.** The fix was built without that condition, and [left no URL that worked on both programs](deno-has-no-url-for-rolling-upgrade.md).
A client of `3fea47d4` on a recreated name can only open `/kv/NAME`, and its new write has the same bytes as a re-sent one. The earlier program has the bug too, so it lasts as long as a downgrade is possible.

**Test.** `resent_kv_write_does_not_follow_a_recreation_before_the_finalization` in `crates/kuroshio-gateway/tests/server/finalization.rs` is expected to fail.

**Ended with protocol 7.** No node runs it or joins such a cluster any longer, so the expected failure was deleted.
