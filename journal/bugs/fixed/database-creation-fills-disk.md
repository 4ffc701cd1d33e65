# Creations of databases ignored the disk reserve

- **Found by** a model-run test.
- **Symptom.** Below the reserve, over 120,000 creations succeeded, until under 1 MiB was free or a node exited. A deletion then freed nothing.
- **Cause.** Every bundle of the catalog had the priority of a log entry. A shard's descriptors and the file `data/catalog` had none.
- **Fix.** The bundle that creates databases or a token is marked by a check that always passes. It needs credit for growth on a quorum of the voters, and otherwise gets `disk_full` at once. A shard creates a database only while a
  quorum has half of its margin. The catalog file reserves each append and each rewrite.
- **Rejected.** Credit on every member, as for other growth: one full disk would stop all creations of tokens. Treating every check of an absent key as growth: the first change of the
  membership and the retirement of an admin token have one too.
- **Costs.** A creation that its shard refuses stays pending until that shard has space; it is not sent to another shard. A full minority can still be filled down to the floor of log entries.
  Gateways and leaders from earlier releases do not apply these rules.
- **Tests.** The simulator's scenarios `creations_stop_at_the_reserve_and_removals_continue` and `shard_without_space_takes_no_database_although_the_catalog_has_space`; `write_without_disk_space_fails_and_keeps_the_copy`.
