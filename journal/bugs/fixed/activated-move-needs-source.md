# An activated target stayed unreachable while its source was down

- **Found by** model-run tests of replication. The source's region was killed just after the target's first commit, and the database
  answered 503 for the 40 s of the test.
- **Cause.** The catalog asked only the source for the result of a move.
- **Fix.** Reconciliation also asks the target, and writes the route if it is active. The two sides have separate loops. One loop that asks
  both would spend 15 s on each group of 64 moves that wait for the dead source, which is minutes during an evacuation.
- **Test.** `target_serves_without_its_source_once_it_has_caught_up` in `tools/kuroshio-sim/tests/scenarios/lost_regions.rs`.
- **Cost.** About three nodes send one more read of the catalog and one `Describe` per unfinished move every 3 s.
- **Changed test.** `moves_from_a_retired_region_end_and_its_lost_databases_can_only_be_deleted` asserted that the route stays old until the
  retirement. It now requires the new route before the retirement.
