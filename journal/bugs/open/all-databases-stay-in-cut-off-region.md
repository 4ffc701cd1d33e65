# `backup --all` and `restore --all` never leave a region that is cut off

Found by a model-run test. `tests/known-issues/all-databases-stay-in-cut-off-region.py` shows it. No fix has been tried.

**Kind:** hang; no database of the other regions is backed up during the partition.

**Promise:** K4 and O28, "With a cluster file and no `--region`, they continue through another region". K16.

**Trigger:** an ordinary fault. The first region of the cluster file is cut off from the others, and the command reaches all nodes. The database lives in a connected region, and keeps committing.

**Expected and actual:** the follower should store the commit through another region. It is missing after 60 s. Once the feed is trimmed, those points are lost.

- With `--restore`, `restore --all` fails after `--timeout-s` with "the catalog is unavailable".
- With `--survive-region`, any cut-off region stops the backup of the region-survivable databases whose home it is. No warning is printed.

**Repeats:** 4 of 4, and 1 of 1 for each variant; control passes 4 of 4.

**Cause (read):** a connection for all databases has the name `""`. `probe_region` describes that name, and takes the gateway's final error for an answer, so `run_failover` always selects the same region. The connections of `route_through` do the same. Besides, a listing without the catalog and without heads counts as an answer.

**Fix:** probe with a request that needs a quorum: the catalog for the main connection, and the stalled database for a regional one. Start the search also after a listing that lacks the catalog or heads.
