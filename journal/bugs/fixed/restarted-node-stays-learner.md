# After one death, a restarted voter of five stayed a learner, and its node was not ready

- **Found by** model-run tests of the fixes to memberships. No release had it.
- **Symptom.** `/readyz` said that the control shard had not caught up, until the dead node returned or was replaced.
- **Cause.** The promotion would give one zone 2 of 4 voters, so the leader [defers it](domain-loss-with-four-voters.md). Only a voter was ready.
- **Fix.** Heartbeats tell a learner that it has caught up and that its promotion waits for another node. It is then ready. Promoting it
  instead would let the loss of its zone end the shard.
- **Test.** `learner_whose_promotion_waits_for_a_dead_node_is_ready`.
