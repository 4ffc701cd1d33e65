# An incomplete database answered lookups

Found by model-run tests of backup and restore. During a restore, the lookup of a committed id was `not_seen`.

**Cause.** The pipeline tested `load_id` for reads and feed requests only.

**Fix.** It refuses lookups in the same way.

**Tests.** `interrupted_restore_serves_no_client_and_is_fenced_by_the_next`.
