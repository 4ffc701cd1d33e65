# A backup of an idle shard ends before its own start

Found by `restore_to_a_time_names_each_database_that_no_pass_has_seen`, which failed in 8 of 50 concurrent runs. A model-run test had seen the symptom in about 5% of its loops.

- **Symptom.** `restore --time` refused a time from 500 ms before the start of `backup --all`. No data was wrong.
- **Cause.** `ListHeads` took its start time at its arrival, from the pipeline's quorum time. That is of the leader's previous turn, which on an idle shard is long ago.
- **Failed attempt.** Repeating the barrier only if that time was not `is_current` changed nothing, because the flag is as old as the time.
- **Fix.** The query takes its start after a first barrier, and then passes another. The start still precedes the barrier that confirms it. Afterwards, 60 of 60 such runs passed.
- **Cost.** One more round trip to a quorum per listing and shard, or two if the clock readings are outdated.
- **Test.** `head_of_an_idle_shard_has_the_time_of_its_request` in the pipeline fails without the fix.
