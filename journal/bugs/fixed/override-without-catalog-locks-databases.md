# An override without a catalog left the surviving databases unreadable

- **Found by:** a model-run test. It was a regression of [the confirmation of routes](overridden-source-commits-to-moved-database.md).
- **Symptom:** All voters of the catalog were destroyed, and `--accept-data-loss` resumed a shard. Its databases refused reads and backups for ever. `status` named no cause.
- **Cause:** Only the catalog could end the refusal.
- **Fix:** If no running node has a vote in the catalog and every other node is in `--absent`, the command lets the leaders serve reads of the databases that their copies of the catalog
  route to them, except one that is moving to a running node. Commits stay refused. The permission is in the leader's memory, and ends with the catalog's first answer.
  `status` fails while it lasts, and also once a confirmation has been outstanding for 3 s.
- **Rejected:** Clearing the flag, after which a returning catalog could no longer stop a moved database.
- **Costs:** Such a read is outdated if the database has moved to an absent node. The command must be repeated after an election.
- **Tests:** `survivor_of_a_lost_catalog_serves_reads_and_backups_and_reports_its_unconfirmed_routes`, `database_serves_only_reads_without_the_catalog_until_that_routes_it_elsewhere`.
