# An overridden source committed to a database that the catalog routed elsewhere

- **Found by:** reading the code, in a review of [the open case](../open/both-sides-of-lost-move-commit.md).
- **Symptom:** `--accept-data-loss` resumed a move's source from before the move. A gateway with the old route got commits and strong reads from it, while the target served too.
- **Cause:** The source served at once, although an intact catalog knew of the move.
- **Fix:** The batch that skips a database's lost sequence numbers also sets a flag in its descriptor, under which it refuses commits, reads and feeds. The leader's node compares its copy
  with the catalog, and clears the flag unless the record names another shard or an unfinished move. A creation counts as a confirmation. A follower leaves a read to the leader until the database has that batch.
- **Rejected:** A state in the leader's memory, which makes every later election of the shard need the catalog. A deferred skip as the mark, because expiry and the steps of moves issue sequence numbers.
  A request of the catalog for each database, which takes 100 s for 100,000 databases.
- **Costs:** An overridden shard serves no database until it has reached the catalog once. A database's first request after the override is refused for about 200 ms and a round trip to the catalog.
  One further batch per database, and one byte of its descriptor. The flag needs cluster version 8; [earlier ones wait without it](image-before-finalization-skips-route-confirmation.md).
- **Tests:** `overridden_source_refuses_commits_if_the_catalog_has_the_lost_move`, `overridden_shard_serves_only_after_it_has_reached_the_catalog_once`,
  `database_refuses_reads_and_commits_after_a_loss_until_its_route_is_confirmed`.
