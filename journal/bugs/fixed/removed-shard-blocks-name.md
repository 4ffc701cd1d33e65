# After a loss of the catalog's commits, a name on a removed shard could never be created again

Found by [model-run tests of shard removal](../leads-shards-and-ingestion.md). No release had it.

The catalog resumed from images that preceded the removal of three shards. Every creation of a name whose tombstone had been on one of them then got `unavailable`.
A database that had been deleted since was listed without a leader, and `status` did not name it.

**Cause.** The catalog corrects a lost move by following the pointer on the old shard, and that shard's leader compares the record. A removed shard has neither.
The search for stray copies finds only active databases, so it corrected no tombstone. A change of such a record was also confirmed without a shard, as for a retired region.

**Fix.** Where pointers lead to a removed shard, `find_successor` asks all shards for the copy. If all answer and none has one, an open shard takes the name.
The catalog's leader compares the records of removed shards, and a pending change corrects its route first.

**Tests.** `rollbacks::removed_shards`. Two of its three tests fail without the fix. None covers a search that finds no copy.
