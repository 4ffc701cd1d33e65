# Starting the current disk beside two old ones ended every shard

- **Found by** model-run tests of the operator's tools.
- **Symptom.** Two nodes ran on images from before a rolling restart. When the third started, both became `joining`, and no command resumed the shards.
- **Cause.** Its membership retired their old replica ids, so one voter of three remained. The override needed a majority.
- **Fix.** `--accept-data-loss` [continues from any minority](kb24-survivor-waits-for-lost-member.md), also while the other nodes run. Here it loses nothing,
  but the remaining voter cannot know that, because the two retired replicas might have committed without it.
- **Test.** `operator_resumes_the_current_disk_beside_two_whose_replica_ids_were_replaced`.
