# A resumed shard acknowledged commits and answered reads with 404

Found by model-run tests of the operator's tools, after `force-recovery --accept-data-loss`.

**Cause.** Nobody sent a confirmed revision again, and a read for a later revision than the shard's counted as one of a deleted database.

**Fix.** Such a read is `unavailable`, and a new leader compares its databases with the catalog. A missing database can be created and deleted.
See [the design](../../decisions/lost-history.md) for the options and costs.

**Tests.** `resumed_shards_follow_the_catalog`.
