# A move to a shard that had ended a cycle of pointers ended that shard's leader

- **Found by:** a model-run test of machine images beside moves, in 4 of 28 random runs.
- **Symptom:** After an accepted loss, the leader panicked with `sequence 0 is below evictable_sequence`. No commit was lost.
- **Cause:** A reclaimed pointer has no data, but a high sequence number for a later creation. `BeginImport` took it for an empty database, and set the number to 0 without the removal that resets the overlay.
- **Fix:** A database counts as empty only at sequence number 0. The other steps that lower the number are activations, which already reset the overlay.
- **Costs:** One range deletion in such an import.
- **Test:** `import_begins_after_a_reclaimed_departure` in the pipeline, which had the same panic without the fix.
