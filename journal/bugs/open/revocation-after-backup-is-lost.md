# `restore --keep-tokens` in a new cluster revives a token that was revoked after the backup's end

- **Found by** reading.
- **Cause.** The command's inputs are the backup and the new cluster. Both are identical whether or not the source revoked the token after its last extension, so no rule can tell the cases apart.
- **Already covered.** The revocations of the backup and of the cluster both apply, in any order, so a later backup corrects an earlier restore. `--follow` stores a revocation within two intervals of 4 s.
  Within one cluster, the shards' fences restore a revocation that the catalog has lost.
- **Not fixed.** Nothing was built. A revocation could wait for every backup location, but the cluster knows none, and an outage of a bucket would then block revocations. Keeping no token is the default of `restore`.
- **Test.** `token_revoked_after_the_end_of_the_backup_does_not_reach_the_copy_in_another_cluster`, an expected failure.

## Review

A second model-run reading checked this against `token_transfer.rs`. **The argument holds if the source cluster is lost,** which is the case that the flag is for.

While the source runs, as in the test, the evidence exists, and only the command's inputs omit it. Extending the backup before the restore supplies it without new code. `restore` cannot do that unaided,
because a backup holds no credential of its source, and must not. Storing revocations in every location would still miss a copy of the backup's files.

`repeated_restore_of_an_extended_backup_revokes_a_token_of_a_complete_copy` shows that this also works after the restore: a second `restore --all --keep-tokens` skips the databases and applies the revocation.
