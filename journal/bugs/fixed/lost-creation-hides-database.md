# A database whose creation the catalog had lost was unreachable and unreported

- **Found by:** the design of [lineages](../../decisions/lineages.md).
- **Symptom:** The catalog resumed from before a creation, and the shard did not. The rows stayed on disk, no command reached them, and `status` was healthy.
- **Cause:** Only the catalog has names, and the search for stray copies began at its records.
- **Fix:** That search also yields the ids without a record. If a current copy of the catalog still lacks one, and the database has rows, `status` fails and names the command: `cluster select-copy NEW_NAME SHARD --database-id ID` writes its record. The operator can then use, back up or delete it.
- **Rejected:** A generated name, which could match the prefix of another tenant's token. The name in the descriptor, which would be in every batch, and may have been given to another tenant since.
- **Costs:** The operator must recognize the database by its rows. While one is reported, its leader scans its copy of the catalog every second.
- **Test:** `database_whose_creation_the_catalog_has_lost_is_reported_until_it_has_a_name`. `rollback_at_every_step_of_a_creation_keeps_the_tenants_apart` no longer excuses an unreported loss.
