# A node that had just accepted an invitation became a voter during its graceful stop

- **Found by** model-run tests of [the earlier fix](stopping-node-becomes-voter.md), in 4 of 6 runs. Beside a silent member, its restart then needed the operator.
- **Cause.** A replica that was no member yet could stop at once, but ran on while the gateway closed its connections. The
  leader promoted it before its first heartbeat reply, which would have reported the stop. The leader also permitted the stop of a learner whose promotion
  it had proposed but not yet synced.
- **Fix.** A promotion needs that reply. A replica that has sent `Join` waits for the leader's permission like a learner, and the permission follows the proposed membership.
- **Cost.** One more heartbeat round for each new learner.
- **Test.** `node_that_stops_at_any_step_of_its_promotion_does_not_wait_for_a_silent_member`. Its first version passed without the fix, because the member had
  been silent long enough to be removed at once.
