# Outages multiplied the memory of `restore --all`

Found by a model-run test of [the fix of stalled restores](unavailable-home-blocks-restore-all.md), which caused it. With 24 databases of 27 MB, the peak was 485 MiB without an outage, and 1,059 MiB after three.

**Cause.** A stalled database released its permit but kept its pages, and afterwards queued for the permit behind all waiting databases. So each outage admitted another set.

**Fix.** A stalled database releases its permit only if it is still stalled 5 s after the cluster has answered a waiting one. It gets the permit back before any waiting database.

**Rejected.** Dropping the pages and bundles of a stalled database. A dropped bundle can still commit, after a later write of its key.

**Costs.** The other databases wait 5 s longer after the failure of a region. Regions or shards that are stalled at the same time can each keep 256 MiB.

**Tests.** The two in `crates/kuroshio-backup/src/snapshot_memory.rs`.
