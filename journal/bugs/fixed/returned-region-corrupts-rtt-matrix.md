# A lost region that returned after `add-region` corrupted the round-trip times

- **Found by:** a model-run test.
- **Symptom:** The catalog lost a region and gained another, and then the lost one's nodes started. Each of the three regions had two round-trip times, and `add-region` always failed.
- **Cause:** The lists follow the order of the ids, and each region's record was written back by itself.
- **Fix:** One bundle writes the union of the regions, with lists that are rebuilt by id. Two regions that no history had together get the shortest time through a third.
- **Costs:** That time is an estimate, which no command changes.
- **Test:** `lost_region_gets_a_column_before_that_of_a_later_region`.
