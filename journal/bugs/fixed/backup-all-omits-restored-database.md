# `backup --all` omitted a database whose restore had just ended

Found by model-run tests of the operator's tools. The gateway of a restore was killed after the shard had opened the database. A client committed, and a backup succeeded without that database.

**Cause.** The listing had the catalog's record, whose pending `LoadEnd` looked like an incomplete database.

**Fix.** Such a database is listed as complete and without a head, so the backup waits for it until the change is finished.

**Tests.** `database_whose_load_may_have_ended_is_listed_as_complete_and_without_a_head`.
