# `restore --all --time` included a later database

Found by model-run tests of backup and restore. A database that was created between T and the backup's next pass was restored empty, or
named as a failure if it had a commit. The interval is 4 s with `--follow`, and the time between two runs without it.

**Cause.** A backup had no creation time of a database, only `absent_at_ms`: the time of the last listing without its name.

**Fix.** The descriptor has `creation_time_ms`, which `DatabaseHead` returns and a move copies. The backup raises `absent_at_ms` to the
millisecond before it. The time is lowered to any earlier commit time and to the head's `min_next_time_ms`, so a clock that was ahead
omits no database with a commit up to T. A T before the backup's first pass gets a warning, because it no longer fails for each later database.

**Rejected.** Omitting every such database would drop one that was created just before T. The time in a database's id is the maximum of all
gateways' clocks, and a second creation keeps the id. The catalog's record has a released format, and another clock than the commits.

**Tests.** `restore_to_a_time_between_two_passes_omits_a_later_database`, `creation_time_is_that_of_the_latest_creation_and_follows_no_commit_time`.

**Costs and limits.** Each batch grows by 6 bytes. A database that an earlier release created has no creation time; it precedes every
pass of a backup of all databases.
