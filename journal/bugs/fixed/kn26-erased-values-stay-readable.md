# A finished erasure left old counter results, and entries that a pop had moved

**Found by** a model-run test of the known caveats.

**Symptom.** After the upgrade from `08ba9a9b` and an erasure, a lookup still returned a balance of the erased range. So did that of a `pop` whose `into` was in the range.

**Cause.** The records of `08ba9a9b` have no keys for their counters, and no record had the destination of a pop.

**Fix.** Every later erasure removes a counter result without a key. A record now ends its keys with the destination of each pop, which `3fea47d4` reads and ignores.
A destination is `into` and the length of the replaced prefix. The moved key of the first entry would have sufficed, but could grow when that entry is erased, and a sweep must not enlarge a record.
The checker's model has the same rule, so the simulator's pops with `into` test it.

The feed keeps its events until their retention ends, by design. An earlier record of a pop does not show whether it had `into`.
Erasing all of those would take entries from a consumer that retries its pop, so they are erased only by their source key.

**Cost.** After any erasure, a retry of a counter that `08ba9a9b` recorded gets `erased` in place of its result, also outside the range. The record of a pop with `into` grows by that prefix and about 5 bytes.

**Test.** `every_later_erasure_removes_a_counter_result_without_a_key` and `erasure_removes_the_entries_that_a_pop_has_moved_into_its_range` in `crates/kuroshio-pipeline/src/tests/erasures.rs`.
