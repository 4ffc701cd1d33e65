# `force-recovery` reported success, but the survivor of two voters waited for an absent learner

- **Found by** model-run tests of earlier leads.
- **Symptom.** One voter and a learner failed for good. The override exited with 0, and the shard never resumed.
- **Cause.** The survivor needed an answer from every other member, waived or not. The command never looked at the result.
- **Fix.** A survivor that wrote its last entry as the leader needs no learner's answer, with or without the override: a later leader
  cannot change the membership before it has committed an entry with the survivor. Any other survivor needs `--accept-data-loss`.
  The command waits for a leader of each shard, and otherwise exits with 1.
- **Rejected.** Accepting every waived learner under `--confirm-current-disks`. The absent leader may have promoted it and committed with it,
  so the override would lose commits although the survivor's disk is current.
- **Tests.** `last_leader_of_two_voters_needs_no_answer_from_a_learner`,
  `follower_of_two_voters_continues_without_a_learner_only_if_the_operator_accepts_data_loss`,
  `override_fails_for_one_voter_of_three_until_the_operator_accepts_data_loss`.
