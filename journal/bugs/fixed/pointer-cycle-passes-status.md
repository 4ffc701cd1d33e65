# Before `cluster finalize`, `status` passed while two shards forwarded a database to each other

- **Found by:** a model-run test of machine images beside moves.
- **Symptom:** A database moved from X to Y and back, and X resumed from between the moves with `--accept-data-loss`. Every request timed out, `status` exited with 0, and `cluster confirm` advised waiting until it did.
- **Cause:** Both shards had a pointer to the other. Only from cluster version 8 did the comparison follow the pointers of a database that does not answer.
- **Fix:** Below that version, it follows them too. If the database has left every shard, it counts as missing, and `status` fails and names it. Such pointers can be outdated, so a later comparison that finds the database ends the report.
- **Costs:** Below version 8, one more request for each database that does not answer a comparison.
- **Remains:** [The cycle lasts until the finalization](pointer-cycle-lasts-until-finalize.md).
- **Test:** `pointer_cycle_is_reported_before_the_finalization_and_ends_after_it` in the simulator's scenarios.
