# A change after `retire-region` never reached the target of a move

- **Found by** model-run tests of the database lifecycle. A database had been activated on its target when its source's region was
  destroyed. After the retirement, a `DELETE` returned 200, and the name was created again with the old rows.
- **Cause.** `confirm_pending_records` confirmed any change whose `route.shard` was lost, without a shard. It ignored `move_target`.
- **Fix.** It ends the move first, and then sends the change to the resulting route. With a lost source the catalog sends `Discard` in
  place of `Describe`, so no delayed chunk can activate the target after the answer "not activated".
- **Test.** `deletion_after_the_retirement_of_the_source_reaches_an_activated_target` in `tools/kuroshio-sim/tests/scenarios/lost_regions.rs`.
- **Not built.** A shard could treat a `Configure` of another incarnation as a deletion and a creation. No path skips a deletion any more.
