# A node that has just accepted an invitation becomes a voter during its graceful stop

- **Open.** Found by model-run tests of [the earlier fix](bug-stopping-node-becomes-voter.md).
  `tests/known-issues/stop-during-promotion.py` showed it in 4 of 6 runs.
- **Cause, by reading.** A replica that is no member yet may stop at once, but runs on while the gateway closes its connections. The
  leader promotes it before its first heartbeat reply, which would report the stop.
- **Not tried.** Require that reply in `is_learner_promotable`, and let a replica that has sent `Join` wait like a learner.
