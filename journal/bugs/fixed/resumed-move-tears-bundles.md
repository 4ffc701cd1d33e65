# A move activated half of a lost bundle

- **Found by:** a model-run test of disasters, on real processes.
- **Symptom:** The source resumed from images while the target held some pages of the snapshot. After the move, one account of a lost transfer was debited and the other was not credited.
- **Cause:** The import continued at its cursor, so its pages came from two histories.
- **Fix:** As for [the lost commits](resumed-move-loses-later-commits.md). A page names the state of the store from which it was read.
- **Test:** `rollback_at_every_step_of_two_moves_keeps_the_other_commits`. Every commit writes both ends of the key space, and every read requires both.
