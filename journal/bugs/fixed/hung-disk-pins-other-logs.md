# One node's hung disk made the logs of the two healthy nodes grow until they answered `disk_full`

**Found by** model-run tests of storage.

**Symptom:** the fsyncs of one node of three hung. After 1,630 MiB of overwrites of a database of 1 MiB, the other logs had filled their disks of 1,800 MiB.

**Cause:** each shard retained up to 1 GiB of its own entries for a reachable member. A quiet shard never reached that limit, and its few entries
retained all later segments of the shared log. Several busy shards could also retain 1 GiB each.

**Fix:** the log [relocates](../../decisions/log-relocation.md) the entries of the quiet shards. A member without progress for 10 s also counts as unreachable for
the truncation on a node whose whole log exceeds 1 GiB or its available space. Heartbeats carry that second index, so that a follower decides for its own disk.

**Cost:** such a member, or an absent one beside a nearly full disk, needs a snapshot sooner.

**Tests:** `follower_with_a_hung_disk_loses_the_log_after_10_s_if_disk_space_is_low`, and the simulator's check `log size` under `HungDisk`.
