# `--accept-data-loss` could not resume a shard from disks that preceded the move of a replica

- **Found by** a model-run test of disaster recovery.
- **Symptom.** All three former voters ran on their images, and the command failed with "Each needs a running voter".
- **Cause.** A round never completed under a membership that the catalog's record supersedes, whatever the operator had accepted.
- **Fix.** With an accepted loss, it completes once every node of the record is absent or has answered without a later membership. Such a replica also reports `lacks_commits`. The controller then repeats the move.
- **Test.** `images_from_before_the_move_of_a_replica_resume_only_if_the_operator_accepts_data_loss`.
