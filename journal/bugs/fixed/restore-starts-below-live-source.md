# A restore started below a source in its own cluster

- **Found by:** a reading of the limits of [an earlier fix](restore-starts-below-skipped-source.md).
- **Symptom:** A restored database skipped 2^32 numbers after an accepted loss. A restore of an earlier backup under another name then had lower numbers than that source.
- **Cause:** A restore starts at the time in microseconds, which the skip overtakes by 72 minutes.
- **Fix:** The restore describes its source, and adds the numbers that it has skipped since its load. Starting at the source's head was rejected, because two restores could then overlap.
- **Costs:** One description, for at most 3 s. A source that is deleted, unavailable or in another cluster cannot be asked; its positions are still refused by their history.
- **Test:** `restore_refuses_the_positions_of_a_source_that_has_skipped_numbers`.
