# A new database had another tenant's rows after the catalog resumed from old disks

Found by model-run tests of the operator's tools, after `force-recovery --accept-data-loss`.

**Cause.** The id and the shard came from counters in the catalog, which went back. The shard took the creation for a repetition.

**Fix.** The high bits of an id are the time of its allocation.
See [the design](../../decisions/lost-history.md) for the options and costs.

**Tests.** `resumed_catalog_replaces_later_copies_and_follows_the_shards`.
