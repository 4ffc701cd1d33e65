# A node became a voter during its graceful stop, and its restart then needed the operator

Found by model-run tests of membership changes: a node restarted with `stop_delay_ms = 5000` during a drain, beside a silent node.

**Cause.** The stop covered only the replicas that were open at the signal, checked them before the delay, and did not wait for learners.
A later replica was promoted, the healthy departing voter left, and the process exited before the silent member was removed.

**Fix.** A stopping node opens no replica, accepts no invitation, and checks its replicas after the delay. A learner reports its stop and waits
for the leader's answer, and the leader does not promote it.

**Cost.** The stop of a learner takes up to two heartbeat rounds, or the handover's 8 s if no leader answers.

**Test.** `learner_is_promoted_only_after_its_graceful_restart`. The other rules were checked only by the run that found the bug.
