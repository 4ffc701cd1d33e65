# During a cut, a graceful restart of the leader stopped its shard, although all nodes ran

Found by a model-run test.

- **Symptom:** Leader A had removed B beyond a cut link. After a restart, A waited for B until the link returned.
- **Cause:** A handed over to C, which reached B and added it as a learner. The recovery of one of two voters needs every learner's answer, and the messages of replicas took no detour.
- **Fix:** With two voters, the leader adds a learner only after the other voter has answered in its term and is not stopping. From cluster version 8, a `Recover` that is unanswered for 1 s, and its answer, also go through a replica that has answered. That covers a crash, and a learner that was added just before the stop.
- **Failed attempt:** The first rule for every even number of voters. One dead voter of four then delayed a readmission by 10 s, although those shards keep their quorum during a restart.
- **Rejected:** Removing a learner while a voter is stopping, which would discard a snapshot at every restart.
- **Cost:** A new message. A waiting replica sends two requests instead of one.
- **Limit:** Below cluster version 8, a crash while that learner catches up still waits for the link.
- **Tests:** The simulator's `cut_links.rs`. Its runs with a lasting cut now restart a leader beside a backlog, and require commits before the cut ends.
