# A purge of a range leaves the claimed entries of its queues

**Found by** a model-run test of the known caveats.

**Symptom.** After a `purge_range` and an `erase` of a player, the claimed entries of that player's queue are still live rows. A later `claim` returns them.

**Cause.** A claimed entry has the key `["$claim", N, ...prefix, END_MS, ...rest]`, which is outside the range. The erasure removes it from outcomes, but changes no key.

**Why it is open.** No fix was built. A purge would have to find every N that is in use and add a range for each, and filter a queue of which it covers only a part.
That changes the result of an existing mutation, so it needs a cluster version, and the checker's model. The manual names the further range to purge.

**Test.** `purge_and_erasure_remove_the_claimed_entries_of_their_range` in `crates/kuroshio-pipeline/src/tests/erasures.rs` is expected to fail.
