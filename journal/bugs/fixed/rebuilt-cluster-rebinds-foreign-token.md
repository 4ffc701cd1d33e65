# `restore --keep-tokens` gave a token another tenant's data in a cluster that was rebuilt on empty disks

- **Found by** a model-run test of backups and tokens. `3fea47d4` has it too.
- **Symptom.** The rebuilt cluster gave a name to a second tenant, whose token then reached the restored copy of the lost database of that name.
- **Cause.** The cluster id comes from the node files, so the new catalog repeated both it and the incarnation.
- **Fix and cost.** See [the same bug after an accepted loss](accepted-loss-rebinds-foreign-token.md).
- **Test.** `token_of_a_repeated_incarnation_does_not_reach_the_copy`.
