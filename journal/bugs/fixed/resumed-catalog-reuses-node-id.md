# A resumed catalog issued a node id again

- **Found by** reading the code for [a loss of commits](../../decisions/lost-history.md).
- **Symptom.** Two machines had valid certificates for one id.
- **Cause.** Only a running node's copy restored a lost node record.
- **Fix.** The cluster directory keeps the ids that it has seen and the catalog lacks, and `add-node` excludes them.
- **Test.** `id_of_a_node_that_the_catalog_has_lost_is_not_issued_again`.
