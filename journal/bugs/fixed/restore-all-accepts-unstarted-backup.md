# `restore --all` succeeded from a backup without a pass

Found by model-run tests of backup and restore. The first `backup --all` had failed before its first object. The restore exited with 0 and restored nothing.

**Cause.** The first manifest precedes the first listing, and nothing required a listing.

**Fix.** `restore --all` restores what it can, and then fails unless a listing is stored and follows `--time`. The reported `last_time_ms` no longer exceeds the time of the listing.

**Tests.** `restore_of_all_databases_refuses_a_backup_without_a_pass`, `restore_to_a_time_names_each_database_that_no_pass_has_seen`, `both_commands_restore_the_state_of_the_source_or_fail`.
