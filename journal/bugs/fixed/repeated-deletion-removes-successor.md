# Repeating an unconfirmed deletion deleted the next database

Found by model-run tests of the database lifecycle.

**Symptom.** During a partition, `db delete` failed with "repeat the call once they are reachable". The name was created again, and the repetition deleted that database.

**Cause.** Each call fetched the current revision, and neither the command nor the TypeScript SDK accepted one.

**Fix.** With the [read lease](kb11-read-of-deleted-database.md), a deletion is never unconfirmed. After a timeout, the errors of both SDKs name the revision, and
`db delete --revision` and `deleteDatabase(name, { revision })` accept it.

**Test.** `isolated_region_returns_no_row_after_a_deletion`.
