# `status` was healthy while a listed database was missing from its shard

- **Found by** model-run tests of the operator's tools, after all machines of a region were installed again.
- **Cause.** The leader's [comparison](../../decisions/lost-history.md) only logged it.
- **Fix.** The leader keeps the names until their records change, and reports them as a problem. It waits 5 s for a deletion that its copy
  may still lack. That replaces one strong read per missing database, which delayed the comparison of the others.
- **Test.** `resumed_shards_follow_the_catalog`.
