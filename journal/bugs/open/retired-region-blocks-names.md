# The names of a retired region's databases cannot be used again

Known from the design of `retire-region`.

- **Effect.** The creation or restore of a lost or deleted name gets a final `conflict`. Clients must use a new name.
- **Cause.** A name is created again on its tombstone's shard, because only that knows the last sequence number.
- **Not fixed.** The new database could start at the time in microseconds, as a restore does. That is safe only if the lost numbers did not lead the clock, which those of a restored database can. It was not built.
- **Test.** `name_of_a_lost_database_is_created_again_after_its_deletion` in the simulator's `lost_regions.rs` is expected to fail.
