# `restore --keep-tokens` gave a token another tenant's data after a loss of the catalog's commits

- **Found by** a model-run test of backups and tokens.
- **Symptom.** Before `cluster finalize`, an accepted loss removed a database that a backup had. A second tenant got its name, and that tenant's token then reached
  the restored copy of the first database.
- **Cause.** The command identified a database by its cluster id and incarnation. A catalog issues an incarnation again after a loss at cluster version 7, an
  unnoticed rollback, or a start on empty disks.
- **Fix.** If the backup has a token, only the backup's record decides. Any other token needs evidence that its database precedes the end of the chain: the creation
  time in the tombstone or, without one, the token's issue time. A rebinding stores the source's time in the former binding, which is the evidence for later
  restores. If the chains of a backup show two databases with one incarnation, a stored token must be from the time of the restored one. A warning names every other token.
- **Cost.** One more listing per command. A token that the backup lacks, and that was issued or rotated after the chain's end, is listed instead of kept if the
  source's tombstone is unavailable: before cluster version 8, or after another database of the name, including a failed restore.
- **Limits, by reading.** The evidence compares clocks, so their error must be below the time from the chain's end to the next creation of the name. [A later fix](repeated-incarnation-rebinds-foreign-token.md) closed two further cases.
- **Tests.** `token_of_a_repeated_incarnation_does_not_reach_the_copy`, `token_issued_after_the_backup_follows_each_restore` and `each_binding_has_a_time_of_its_own_database`.
