# A name that was created again had the deleted rows, after its shard resumed from old disks

Found by model-run tests of the operator's tools, after `force-recovery --accept-data-loss`.

**Cause.** The shard had lost the deletion, and took the creation for a change of settings.

**Fix.** `Configure` of a later incarnation deletes first. Until then, requests for that incarnation are `unavailable`.
See [the design](../../decisions/lost-history.md) for the options and costs.

**Tests.** `resumed_shards_follow_the_catalog`, `creation_deletes_an_active_earlier_incarnation`.
