# A restore after corrected clocks executed an included UUIDv7 again

- **Found by** model-run tests of the operator's tools. No release had it.
- **Symptom.** A payment committed under fast clocks, and lost its record through a restore or a trim. On a copy made after the correction, its retry committed.
- **Cause.** Only the source's horizon excluded the id. Since the [fix for corrected clocks](restore-fails-after-corrected-clocks.md), the copy's
  horizon was merely the time of its clocks. That also missed the ids of a second clock error, and depended on the clocks at the opening.
- **Fix.** Each page of request ids states the time before which it omits ids, which the manifest keeps as `snapshot_horizon_ms`. While the commit
  time leads the clocks, the feed exports every id; an event without one requires its commit time plus 2 s. A restore waits for the highest of these
  times, or refuses, and passes it to the shard as the horizon.
- **Tests.** `restore_refuses_a_snapshot_that_lacks_ids_ahead_of_the_clock`, `backup_keeps_the_ids_of_a_second_clock_error_behind_the_commit_time`,
  `load_ends_only_in_its_term_and_with_its_horizon`.
- **Cost.** A restore of the last seconds waits up to 1 s longer. While the commit time leads, each feed event holds its id, which a restore records.

A step [no longer moves the horizon](../../decisions/node-clock.md) (`backup_of_a_copy_that_was_restored_during_a_clock_step_restores`).

**Limit.** If a majority that started with fast clocks left the horizon ahead, `backup` warns, and `restore` refuses until the clocks reach it. The ids are gone,
so the only other safe result is a copy that refuses every new UUIDv7, as its source does.
