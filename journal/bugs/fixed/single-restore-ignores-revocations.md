# `restore NAME --keep-tokens` ignored the backup's revocations

Found by model-run tests of backup and restore. A revoked token read a refreshed database of a standby cluster.

**Cause.** Only `--all` imported revocations, and it imported rotations after the data.

**Fix.** Both commands import the revocations, and the later secrets of the cluster's tokens, before they create a database. A backup whose end is damaged refuses the flag.

**Tests.** `restore_of_one_database_imports_invalidations_and_the_prefixes_that_reach_no_other`.
