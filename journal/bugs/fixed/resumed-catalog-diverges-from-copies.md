# A token worked after its confirmed revocation, once the catalog had resumed from old disks

Found by model-run tests of the operator's tools, after `force-recovery --accept-data-loss`.

**Cause.** Copies and confirmations identified their position by the sequence number alone, so they skipped the numbers that the catalog issued again.

**Fix.** A digest identifies the history. On a mismatch the catalog skips 2^32 numbers, and every node takes a snapshot.
See [the design](../../decisions/lost-history.md) for the options and costs.

**Tests.** `resumed_catalog_replaces_later_copies_and_follows_the_shards`, `snapshot_reverts_only_the_databases_that_are_not_later`.
