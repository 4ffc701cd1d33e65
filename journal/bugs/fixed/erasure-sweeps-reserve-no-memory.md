# The sweeps of erasures rewrote large outcomes without a reservation

Found by a model-run test of the memory fixes. 100 databases each had an outcome of 6.75 MB, and began an erasure at once, on nodes of 512 MiB.

**Cause.** A run always visits one record, whatever its size, and the rate of a shard counts only runs. So all databases had a rewritten record in flight together.

**Fix.** The run of a database above 1 MiB first reserves the largest outcome in a budget of the node, and keeps the size of its writes until they are applied (`database/purges.rs`).
Without room, it takes a later turn of its shard. Trimming and expiry do not wait for it.

| Peak of the nodes, MiB | Before | After |
|---|---|---|
| UUIDv7s | 476 | 282 |
| String ids | 1,176 | 661 to 700 |

With string ids, the state store [still exceeds its share](../open/large-outcomes-fill-state-store.md).

**Cost.** A node of 512 MiB sweeps two or three such databases at a time. On a saturated machine, the erasures with UUIDv7s took 18.7 s instead of 3.2 s, and those with string ids about 11 s instead of 13 s.

**Test.** `few_databases_sweep_large_outcomes_at_once`.
