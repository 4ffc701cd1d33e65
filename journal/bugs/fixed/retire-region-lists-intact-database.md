# `retire-region` listed intact databases as lost

- **Found by** model-run tests of the operator's tools. Databases that had just been activated in another region were printed as
  `Lost`, and the runbook says to delete those.
- **Cause.** The command took the list before the retirement, from `home_region` alone.
- **Fix.** The catalog classifies the region's databases from a current copy, with their moves (`fetch_region_databases`). After the
  retirement the command waits until no database is moving from or to a lost shard, and only then prints the list. It prints it before it
  moves the region-survivable databases, so that a failed move does not hide it.
- **Test.** `target_serves_without_its_source_once_it_has_caught_up` in `tools/kuroshio-sim/tests/scenarios/lost_regions.rs`.
- **Rejected.** `moving_to` in the list of databases: it does not say whether the target survives the region, and the entries of that list
  are valid input for a bulk creation.
