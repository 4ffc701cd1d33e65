# A move filled the disks of its target

- **Found by** model-run tests of storage. The snapshot fitted, the move log did not, and all three nodes of the target exited.
- **Cause.** Only chunks of the snapshot were tested against the reserve, because a sealed move must be able to finish.
- **Fix.** Each chunk says whether its source is sealed. The reserve refuses all others, so the move aborts after 60 s. The last chunks
  of a sealed move are refused only in the last [disk state](rejected-deletes-fill-reserve.md).
- **Test.** `target_at_its_disk_reserve_takes_only_the_chunks_of_a_sealed_source` in `tools/kuroshio-sim/tests/scenarios/moves.rs`.
