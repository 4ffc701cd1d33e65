# A deletion did not ask a former replica

Found by model-run tests of the database lifecycle.

**Symptom.** After a cut-off replica was replaced, or the database had moved, a deletion returned 200 while that replica still answered eventual reads.

**Cause.** Only the members of the current shard had to confirm.

**Fix.** The [read lease](kb11-read-of-deleted-database.md) belongs to the gateway, so a deletion does not depend on where replicas are or were.

**Test.** `isolated_region_returns_no_row_after_a_deletion`, which moves the database away from the isolated replica first.
