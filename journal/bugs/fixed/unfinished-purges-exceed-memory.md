# Unfinished purges of many databases take every node to 2.5 times `memory_mib`

Found by a model-run test of access and limits.

- **Symptom.** One bundle of 100 purges in each of 50,000 databases took nodes of 512 MiB to 1,300 MiB. Erasures did the same.
- **Cause.** A database that waited for its turn could not be unloaded, because it held the time of that turn. The cache did not count the ranges in its three descriptors. A new leader loaded all of them again.
- **Fix.** The shard keeps the turns (`PurgeSchedule`), so the cache unloads a waiting database like any other. It counts the lists of the descriptors.
- **Also found.** The counting allocator showed that a database after one commit takes 8.3 KB, of which the cache counted 4.3. It now counts 8 KiB and the rows.
- **Cost.** A full cache holds half as many idle databases. A purge is never refused for the backlog of other databases, but it still waits for their turns.
- **Regression tests.** `allocations_stay_within_the_cache_budget_before_and_after_a_failover` and `unloaded_databases_keep_their_turns_to_purge`.
