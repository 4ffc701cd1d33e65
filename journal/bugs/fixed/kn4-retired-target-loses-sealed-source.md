# The retirement of a move's target lost a database whose source had every commit

- **Found by:** a model-run test of the known caveats, on real processes.
- **Symptom:** The target's region was destroyed just after the seal. `retire-region` listed the database as lost, and the source freed its complete copy.
- **Cause:** No step ended a seal, because the target might have acknowledged commits.
- **Fix:** The operator has accepted the loss of those. Unless another shard has continued the database, the source skips 2^32 sequence numbers, trims its feed and serves again.
- **Costs:** If the catalog had already recorded the activation, `retire-region` still lists the database as lost, and it returns within a minute. The retirement of the *source* is [a separate bug](retired-source-loses-complete-target.md).
- **Test:** `source_keeps_the_database_of_a_lost_target_until_its_release`. It replaces a test that required the loss.
