# A failed creation blocks its name while its shard is down

Found by model-run tests of the known issues. After a shard lost its quorum between the probe and the write, `PUT`, `GET` and `DELETE` of the name returned 503.

- **Cause.** Every change first had to finish the pending one, on the shard that it named.
- **Fix.** No client's request is routed by a first creation that is pending, so nothing depends on it. Whoever finds one probes its shard, and without
  a quorum writes the state `Abandoned`, which counts as an unused name. The next creation takes a new id, so a delayed `Configure` cannot reach it.
  A creator that still waits notices the other id, and plans again.
- **Rejected.** A tombstone: the next creation would need its shard. Removing the key: copies rely on records that never disappear.
- **Costs.** One more round trip to finish another request's creation. The shard may keep the descriptor of an empty database that no name reaches.
  Creating a deleted name again still needs the tombstone's shard, which alone knows the last sequence number.
- **Tests.** `pending_creations.rs` of the simulator's scenarios.
