# A move discarded commits that its resumed source had acknowledged

- **Found by:** a model-run test of disasters, on real processes.
- **Symptom:** The source resumed from images while the target replayed the move log. After the move, about 11% of the commits since the recovery were absent, and their ids executed again.
- **Cause:** The target kept its cursor, and the source issued the same generation and batch numbers again. The batches below the cursor were never sent, and the release removed them.
- **Fix:** Each chunk names the epochs of its export. The target refuses one that does not continue the earlier chunks, and the driver then aborts the move. See [the comparison of copies](../../decisions/lineages.md).
- **Costs:** A resumed transfer and a release each take one more round trip. The aborted move must be requested again.
- **Test:** `rollback_at_every_step_of_two_moves_keeps_the_other_commits`, in the simulator's `rollbacks::source`.
