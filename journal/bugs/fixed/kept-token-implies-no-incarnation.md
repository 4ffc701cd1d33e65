# A kept token got 409 for every string id

Found by model-run tests of backup and restore. After a restore in the source's cluster with `--keep-tokens`, a one-name token needed an explicit incarnation for good.

**Cause.** The rebinding made it a token that had recreated its database.

**Fix.** A restore keeps the kind of the scope, as it already did in a new cluster.

**Costs.** A delayed copy of a string id that the source executed after the restored point now executes in the copy. No fix can tell it from a new request of that token. Its first effect was deleted with the source, so
the restored data has it once, and the manual already lets every id execute that the restored data lacks.

**Tests.** `token_follows_each_restore_of_its_database_and_implies_the_incarnation`.
