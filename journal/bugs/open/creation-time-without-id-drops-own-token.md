# `restore --keep-tokens` drops a database's own tokens if the backup has another creation time and no id

- **Found by** a model-run test. It is the remainder of [a fixed bug](../fixed/changed-creation-time-drops-own-token.md).
- **Symptom.** The command names the tokens in warnings, and they get 403. A token that the backup itself has can still pass by the backup's proofs.
- **First case.** `backup --all --follow` of `3fea47d4` has listed the databases between the creation on the shard and its confirmation in the catalog. It then stores the time of that listing instead of the creation time.
  That was 1 of 18 creations at the default interval. The backup has nothing else that the tombstone also has, so it is equal to that of a concurrent history which created the name a moment later.
- **Second case.** A lost shard or corrected clocks have changed the creation time, and the chain has no id: the database is not the first of its name, an earlier release has written the chain or the manifest, or the chain is only in the log.
- **Fixed part.** An extension by this release stores the listed creation time and id in a chain that has neither, if the chain has the commit at the listed position: the same sequence number, commit time and epoch.
  That is a proof, so no other tenant's token passes. It costs up to 60 bytes of the manifest per chain, which an earlier release removes. Both cases remain only if no such extension has followed the database's first commit
  and preceded the deletion or the loss, and the second also for a later database of a name. `token_is_kept_after_an_extension_of_a_chain_with_the_time_of_a_listing` and
  `identity_is_adopted_only_from_the_database_with_the_last_commit` test it.
- **Rejected.** Accepting a creation up to a second before the stored time would fix the first case, but could give a token the data of a concurrent history's tenant. The id does not tell the later databases of a name apart.
  A record of each creation in the catalog would fix most of the second case, at one more commit per creation. It was not built.
- **Remedy.** Replace the tokens that the warnings name. To prevent the first case, extend the backup with this release.
- **Tests.** `token_is_kept_if_an_earlier_release_has_listed_the_databases_during_the_creation` and `token_of_a_later_incarnation_is_kept_after_a_lost_shard_has_created_its_database_again`.
