# A rolling restart under one region's fast clocks removed keys

Found by a model-run test of the manual's caveats.

- **Symptom.** The nodes of one region of three restarted in turn with wall clocks that were a day ahead. A key with a TTL of one hour vanished, and a recent request id expired.
- **Cause.** A start took the wall clock unchecked, and a step needed only the agreement of the node's own region.
- **Fix.** A node compares its time with its region and the other regions before its replicas run, and a step needs a majority of all regions.
  [The design](../../decisions/node-clock.md#outvoting-a-wrong-clock) has the options and the costs.
- **Test.** `fast_clocks_of_one_region_expire_neither_a_key_nor_a_request_id` covers a rolling restart, a simultaneous one and a step of 10 minutes, on two and three regions.
  `region_that_starts_with_fast_wall_clocks_keeps_its_keys` uses real processes.
