# `force-recovery` chose a restarted learner as the survivor, and overrode no replica

- **Found by** model-run tests of the [choice of one survivor](override-elects-two-leaders.md), which caused it.
- **Cause.** A restarted learner reports the role `recovering`, like a voter.
- **Fix.** The survivor must list itself as a voter.
- **Test.** `restarted_learner_is_not_the_survivor`.
