# A retry got an erased value after a deletion and a creation

Found by the simulator at `cb015e0d`, as seed 1004245.

**Symptom.** An erasure and then the deletion of its database were acknowledged. A retry of an earlier UUIDv7 got its outcome with the erased values.

**Cause.** A deletion discards the list of unfinished erasures, and the records of UUIDv7s outlast it. So the retry found an unfiltered record. Its reply
[becomes `database_not_found`](deleted-database-returns-outcome.md) only if the database is still deleted at its read barrier, and the next creation had committed by then.
Through the catalog, that needs a barrier that outlasts the confirmation of the deletion and a whole creation. It was not reproduced on real processes.

**Fix.** A retry that finds a record in a deleted database is given `database_not_found` at once, before its reply is held. That covers stored and unapplied records.

**Test.** `retry_between_a_deletion_and_a_creation_returns_no_erased_value`.
