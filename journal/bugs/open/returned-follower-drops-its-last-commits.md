# A follower that returns after an accepted loss deletes its last commits

- **Found by:** a model-run test, and then reproduced among the replica's scenarios.
- **Symptom:** A follower is killed just after a commit that only it and the leader have. The leader's disk is lost, and `--accept-data-loss` continues from the third voter. The follower
  returns without an erasure, rejoins, and deletes the only copy of that acknowledged commit. With 2 s between the commit and the kill, it keeps its log.
- **Cause:** It has appended the entry, but has not learned or stored that it is committed. It asks the new leader only for its last entry that is known to be committed.
- **Not fixed:** Its disk equals that of a run in which the entry was never acknowledged. It could ask for its last entry instead, if the leader's term shows an accepted loss. Then nearly every
  voter that was killed under load stays unready until it is erased. That was not built.
- **Test:** `returned_follower_keeps_a_lost_commit_that_it_had_only_appended`, an expected failure.
