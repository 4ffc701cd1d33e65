# A node that was cut off served a database after its confirmed deletion

Found by model-run tests of the known issues.

**Symptom.** The deletion returned 200 and no unconfirmed node, and eventual reads on an isolated node returned the rows without a time limit.

**Cause.** With `survive = "zone"`, no node was asked. Feed pages with events, from a replica or a gateway's shared tail, also pass no read barrier.

**Fix.** A gateway accepts such answers only under a lease of 5 s (`read_lease.rs`), and a deletion waits for every node's confirmation or the lease's expiry.

| Rejected | Reason |
|---|---|
| Answer 202 in both modes | The rows stay readable, and the caller has to [repeat the deletion](repeated-deletion-removes-successor.md) |
| A lease from each shard's leader to its followers | It misses former shards and shared tails, and conflicts with quiescence |
| Only a lease per database | The first eventual read of each idle database would cross to the leader. It remains as the fallback for feeds |

**Costs.** A node that has not reached the catalog for 5 s performs eventual reads as strong ones, so an isolated node answers none. A deletion takes 6 s while
any node is unreachable. Each node makes one more catalog lookup per second.

**Tests.** `isolated_node_returns_no_row_after_a_deletion`, `isolated_region_returns_no_row_after_a_deletion`.
