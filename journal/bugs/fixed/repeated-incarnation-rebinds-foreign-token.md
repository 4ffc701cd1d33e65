# `restore --keep-tokens` still gave a token another tenant's data after a repeated incarnation

- **Found by** reading [the earlier fix](accepted-loss-rebinds-foreign-token.md). Tests on machine images then reproduced it.
- **Symptom.** Two cases. A token from before a loss got the repeated number by a restore or its own recreation, and its issue time passed as proof. And a token in the
  backup passed by its number alone if its own database had no chain.
- **Cause.** The issue time does not show when a token got its binding, and a backup merged the tokens of two histories without a trace.
- **Fix.** A catalog that has lost a database makes every later binding after the end of that database's chain. So the proof is the time of the binding: a restore records
  it, and otherwise the issue time counts only within the life of the source, or for a name's first database. A backup marks each token that a listing lacks or has in an older form, and such a
  token needs a time within the life of the source. An unmarked one also passes if the last listing had the database.
- **Rejected.** A random id of the database in the token. The catalog does not have it, and a token can precede its database.
- **Cost.** No new format: the mark is an empty `database_names`. More tokens are listed instead of kept: one that was rotated after the deletion, in another cluster; and, without a
  tombstone, one that is older than its database and got it by a recreation, or by a restore before cluster version 8.
- **Limits, by reading.** The proofs compare clocks, and assume that two histories do not run at the same time. A token that was imported into a name's first database before cluster
  version 8 has no time of that binding, so its issue time counts ([fixed since](imported-token-reaches-copy-of-lost-database.md)). A command line of an earlier release neither marks tokens nor follows these rules.
- **Tests.** `earlier_token_that_gets_a_repeated_incarnation_does_not_reach_the_copy`, `stored_token_of_a_repeated_incarnation_without_a_chain_does_not_reach_the_copy`,
  `token_follows_the_backup_of_a_deleted_copy_into_another_cluster` and `each_binding_has_a_time_of_its_own_database`.
