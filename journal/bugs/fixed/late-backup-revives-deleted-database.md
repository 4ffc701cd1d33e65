# A late, overlapping `backup --all` revived a deleted database

Found by a model-run test. `restore --all` created the database without its last commit, and printed no warning.

**Cause.** A run that has never listed a database stores its `Deletion` without an `End`. The late run ignored that record, and appended its scan as an open chain.

**Fix.** An adopted `Deletion` changes its name like an `End`, unless the name has a later chain. A cluster of version 7 lists no deletions, so a late pass that begins a chain which the later list lacks is not current, and the next pass ends the chain.

**Rejected.** Ending the chain when a manifest applies the `Deletion`: stored logs can have its `Complete` afterwards.

**Tests.** `late_run_does_not_revive_a_deleted_database`, `late_pass_is_not_current_if_the_later_one_lacks_its_new_database`.
