# Another database's refusals evicted the binding of an unresolved id

Found by a model-run test of the manual's caveats.

**Effect.** After 200,000 unresolved ids of any database, the repetition of an older id was bound anew, and applied a second time in a successor.
Likewise, an eventual read could go backward after the client had used 200,000 other databases.

**Cause.** Both tables dropped their oldest entries without a trace.

**Fix.** In both SDKs, a full table drops the bindings of the databases that have the most, and keeps the lowest incarnation of each. Every further id of such a database is bound to that.
Once a sequence number has been evicted, the first eventual read of a database without a complete entry is strong.

**Cost.** After a recreation, a client that has dropped bindings of that name needs `bindIncarnation` for string ids, or a restart.

**Tests.** `eviction.test.ts`, `full_table_binds_no_unresolved_id_to_a_later_incarnation` and `table_forgets_only_unused_databases_and_then_reads_them_strongly`.
The last two replace tests that asserted the loss of an entry.
