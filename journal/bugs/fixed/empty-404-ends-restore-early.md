# An outage with empty 404 replies could end a restore early

Found by reading, in a model-run test of the fixes to backups. If the manifest lagged, the restore succeeded without the later objects.

**Cause.** An empty 404 counted as absence. If the search after the supposed end then found that object, it was taken for a concurrent write and ignored.

**Fix.** Once a server has sent `NoSuchKey`, an empty 404 is an outage. Before that, it counts only if it is repeated after the server has served another object, which no single outage can produce.
An object that the search finds is adopted.

**Cost.** With a server that sends no error codes, each absent object takes three requests.

**Test.** `outage_with_empty_404_replies_does_not_end_a_backup_whose_manifest_lags`.
