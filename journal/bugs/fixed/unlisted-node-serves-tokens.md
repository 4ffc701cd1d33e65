# A node that the catalog had lost served reads, although no revocation waited for it

- **Found by** model-run tests of [a loss of commits](../../decisions/lost-history.md).
- **Cause.** Only a record of its removal stopped a node. One that first started after the loss had no copy from which to restore its record.
- **Fix.** Once the catalog has verified its copy, a node that the copy lacks refuses what a removed node does, until its record returns.
- **Test.** `node_that_the_catalog_lacks_refuses_scoped_tokens`.
