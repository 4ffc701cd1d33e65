# An early `force-recovery` reported success and resumed only one shard

- **Found by** model-run tests of the operator's tools.
- **Symptom.** In the first seconds after the death of one of two voters, the command exited with 0, and three of four shards kept waiting.
- **Cause.** The override applied only to replicas that had begun a recovery round, and was sent once.
- **Fix.** The override begins the round. The command covers every shard without a running majority, and repeats the override until each has a leader.
- **Test.** `override_immediately_after_the_second_death_resumes_every_shard`.
