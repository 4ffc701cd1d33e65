# `restore --all --time` omitted a database that no pass had seen

Found by model-run tests of backup and restore. A database was created and deleted between two runs. The restore of a time in between exited with 0 without it.

**Cause.** A listing had no tombstones, and a database that was deleted during its scan was forgotten.

**Fix.** Each `Deletion` record (`kn5-backup-all-omits-commits-before-deletion`) has the interval in which its databases may have existed. A name is absent at a time only outside all intervals. The first pass stores the existing tombstones, which tells a later recreation from an unseen predecessor.

**Costs.** The times of a database whose name was created again before a pass saw its tombstone are only bounded, so a few more times fail by name. That replaces the warning for a time before the first pass.
`restore_to_a_time_between_two_passes_omits_a_later_database` expected that warning, and now expects the failure of exactly that name.

**Tests.** `restore_to_a_time_names_each_database_that_no_pass_has_seen`, `both_commands_restore_the_state_of_the_source_or_fail`.
