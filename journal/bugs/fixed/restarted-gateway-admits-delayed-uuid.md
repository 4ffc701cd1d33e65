# A restarted gateway let a UUIDv7 from before a deletion write into the successor

Found by a model-run test of [an earlier fix](delayed-uuid-commit-writes-successor.md).

**Cause.** A process had no time for the deletions in its stored copy of the catalog, and so checked no id against them.

**Fix.** Such a deletion counts as learned at the start of the process.

**Cost.** After a start, the first earlier id for each recreated name takes one more trip to the shard. [An id from between the deletion and the creation](late-gateway-refuses-later-uuid.md) was refused there too.

**Test.** `restarted_node_refuses_a_uuid_from_before_the_deletion`.
