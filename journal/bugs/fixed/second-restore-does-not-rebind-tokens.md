# A second `restore --keep-tokens` locked the tokens out

Found by model-run tests of backup and restore. After the deletion of a first copy and another restore of the same source, the token got 403.

**Cause.** A token was rebound only from its present binding, and the first restore had replaced that.

**Fix.** From cluster version 8, a token keeps the incarnations from which restores have rebound it: per name, the first and the latest 7. A warning names each token of the name that stays unbound.

**Rejected.** Rebinding from any lower incarnation would give a later tenant's token an earlier tenant's data.

**Costs.** A new variant in the stored token.

**Tests.** `token_follows_each_restore_of_its_database_and_implies_the_incarnation`, `token_follows_every_copy_of_its_first_database_from_cluster_version_8`.
