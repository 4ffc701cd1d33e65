# A restore that was interrupted twice was refused, and the backup reported a lost database

Found by a model-run test of backup and restore. The database that "was deleted before its first scan" was the first incomplete copy.

**Cause.** Only its tombstone showed that a database was an unfinished load, and the next restore replaced that before any pass saw it. A deletion of several incarnations never counted as incomplete.

**Fix.** A creation that replaces such a tombstone first sets a counter for its incarnation in the catalog. No release copies or decodes those, so they need no cluster version. A listed deletion has the number
of consecutive unfinished loads, and is no loss if that covers all its incarnations.

**Costs.** One more catalog commit, and a key that is never removed, for each replaced load. One read of the catalog for each newly listed deletion of a name that exists again.

**Test.** `unfinished_loads_are_no_lost_databases_but_one_between_them_is`.
