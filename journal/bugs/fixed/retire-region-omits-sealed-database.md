# A database that was moving to a retired region hung for ever

- **Found by** model-run tests of the operator's tools. The sealed source forwarded to the lost target. The database was not listed as
  lost, and could be neither read, moved nor deleted.
- **Cause.** Nothing ended a move whose target was lost. The new scenario showed the mirror case too: a target whose source was lost kept
  its partial copy for ever.
- **Fix.** The driver of a move ends it when the other shard is lost: it aborts before the seal, releases after it, and discards an import.
  The catalog then records the lost target as the route, so the database is [listed](retire-region-lists-intact-database.md) and can be
  deleted. `--accept-data-loss` is required while such a move is unfinished.
- **Test.** `unsealed_source_keeps_the_database_and_a_sealed_one_is_lost_with_its_target` in `tools/kuroshio-sim/tests/scenarios/lost_regions.rs`.
- **Rejected.** Unsealing the source would save the data up to the seal. But the source cannot know whether the target acknowledged
  commits, so it would silently answer from an earlier state, and execute their retries again.
- **Cost.** A database that was within about one round trip of its activation must be restored from a backup.
