# After the upgrade, an earlier tenant's token read the next tenant's database

Found by model-run tests of the known issues.

**Symptom.** Under `26ebd78`, a name was deleted and created again. The first tenant's token read rows that were written after the upgrade.

**Cause.** Every token and database of that release belongs to incarnation 0.

**Fix.** At their start, the catalog's nodes bind each such name. The token keeps it if the database's revision is below 3, or if the token's record was written
after the database's. Otherwise the name gets 403, and the log has the token's id. A token that the migration may still affect waits for it.
A rotation under the old release counts as an issue, because only the operator received that secret.

**Cost.** Two changes of the settings look like a deletion and a creation, so those tokens must be replaced too. Suspending every token above revision 1
would also have refused each later tenant's own token.

**Tests.** `unbound_token_loses_a_name_that_may_have_been_reused`, `unbound_name_is_kept_only_if_the_token_cannot_precede_a_deletion`.
