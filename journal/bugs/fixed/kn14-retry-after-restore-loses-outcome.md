# A database that `08ba9a9b` restored returned invented outcomes

Found by model-run tests of the known bugs. After the upgrade, lookups returned other sequence numbers and results, and an identical retry got `request_id_conflict`.

**Cause.** That release restored an id by committing a substitute bundle under it, whose record was then served like any other.

**Fix.** In a restored database without a creation time, a record with a substitute's outcome is answered and exported as its status alone: `request_id_expired`. A retry with the recorded hash still gets the outcome.
New records with such an outcome have an empty list of result keys as a mark, which `3fea47d4` reads too.

**Rejected.** Recognizing the substitutes by their hashes. Those depend on the load's random id, which is not stored.

**Costs and limits.** In such a database, a real outcome of that form from before the upgrade also expires for lookups. A copy that `3fea47d4` restored from such a database keeps the invented outcomes. A UUIDv7 from before a restore
still gets `request_id_expired`: keeping it needs every id in the feed, and one commit per id in a restore.

**Tests.** `outcome_of_a_substitute_is_neither_returned_nor_exported`.
