# Before `cluster finalize`, `restore --keep-tokens` dropped tokens of the restored database itself

- **Found by** a model-run test of [the previous fix](repeated-incarnation-rebinds-foreign-token.md), which caused it.
- **Symptom.** If the backup was extended after the deletion, as `--follow` does, these tokens got 403: one that an earlier restore had rebound, one issued just before a backup, and one issued after the last extension.
- **Cause.** Version 7 records no time of a binding, and lists no tombstone. The remaining proof was that the backup's last listing had the token and the database, and each extension discarded it.
- **Fix.** The manifest counts the passes. It records the first pass with each binding, and the last pass of each chain. A token that the source has not lost passes if these overlap.
  A later token passes if its history still has a token that was created during the life of the database and listed with it. That history then includes the creation, and so cannot have repeated the incarnation.
- **Cost.** About 80 bytes of the manifest for each binding, and 60 for each chain. No new format version: earlier releases ignore the fields and drop them, and the count then starts again.
- **Limits.** At version 7, a token issued after the last extension is still listed instead of kept if the database has no such earlier token: nothing then tells it from a token of a repeated incarnation.
  A deletion that an earlier command line has already recorded leaves only the proofs by time.
- **Tests.** `tokens_of_the_source_follow_each_restore_before_finalization`, and for the other direction `token_of_a_repeated_incarnation_does_not_reach_the_copy_before_finalization`.
