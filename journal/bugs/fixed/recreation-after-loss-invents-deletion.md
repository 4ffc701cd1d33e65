# After a loss of the catalog, a recreation makes a backup record a database that never existed

- **Found by:** a model-run test of backups after an accepted loss.
- **Symptom:** A database from before the loss is deleted and created again. A complete backup warns that it lacks a database, and `restore --all --time` fails for a time between the two.
- **Cause:** The incarnation goes from 0 to 1,000,001, and `DatabaseRecord::get_deleted_incarnation` lists 1,000,000.
- **Fix:** The shard knows [the latest deletion](late-gateway-refuses-later-uuid.md). If the creation has skipped from that incarnation, the listing has its deletion, and then the skipped number as a database that has served no client. So the checksums of deletions, which come from the catalog's records alone, and the backup's format are unchanged.
- **Rejected:** A guess from the remainder of the incarnation cannot tell a skip from a database that did exist. Listing only the deleted incarnation would repeat it in every pass, and the first unanswered one would invent the database again.
- **Costs:** One more request to the shard for each listed recreation after a loss. The backup keeps its warning and its refusal if the shard did not answer the first listing, or the deletion preceded cluster version 8.
- **Test:** `recreation_after_a_loss_names_the_incarnation_that_was_deleted`, `skipped_incarnation_includes_no_time_unless_it_replaces_a_deletion_without_evidence`.
