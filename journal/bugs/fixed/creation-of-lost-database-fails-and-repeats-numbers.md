# The creation of a database that its shard had lost failed with an effect, or repeated sequence numbers

- **Found by:** a model-run test on real processes.
- **Symptom:** `db create` with another home region exited with 1, but had created the database, empty, in the old one. A name with numbers above 2^50 started again at 2^32.
- **Cause:** The request repaired the database before it checked the placement, and then failed its own binding to an absent name. A recreation kept the earlier numbers only on the shard, and the skip after a loss was not added to `initial_sequence`.
- **Fix:** From cluster version 8 on, the placement is checked first. A request that has repaired the database continues as an update of it. A recreation inherits the `initial_sequence` of the tombstone, unless it is a load, whose numbers follow the clock. A repair adds the shard's skip to it, and the deletion of a lost database adds 2^32.
- **Costs:** The description of a recreated database has the inherited value.
- **Limits:** The record lacks the numbers that a database has skipped after an earlier loss on another shard.
- **Tests:** `creation_of_a_database_that_its_shard_has_lost_succeeds_or_has_no_effect`, `successor_of_a_database_that_its_shard_has_lost_starts_above_its_numbers`.
