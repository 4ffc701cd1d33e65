# `restore NAME --keep-tokens` omitted the tokens with a prefix

Found by model-run tests of backup and restore. In a new cluster, a token with the scope `game*` got 401 after the restore of `game`, without a warning.

**Cause.** Only tokens with the exact name were imported. One of those with a further prefix was imported whole.

**Fix.** A token that the cluster lacks is imported if it reaches the name, and none of its prefixes matches another database of the cluster. Otherwise a warning names it.

**Rejected.** Importing every matching prefix could give a token the data of another tenant of the new cluster.

**Tests.** `restore_of_one_database_imports_invalidations_and_the_prefixes_that_reach_no_other`.
