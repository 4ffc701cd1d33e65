# A backup near sequence 2^62 could not be restored

Found by model-run tests of backup and restore. `restore` failed with an `initial_sequence` out of range.

**Cause.** A load starts above its source, and had the limit of an ordinary creation.

**Fix.** A creation with `load_id` may start at up to 3 × 2^61.

**Tests.** `database_with_the_highest_initial_sequence_is_restored_repeatedly`.
