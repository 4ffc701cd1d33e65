# A shard that had lost all its disks could not be given up

- **Found by** a model-run test of disaster recovery.
- **Symptom.** Its nodes were never ready, its databases could not be deleted, and every revocation in the cluster answered 202.
- **Cause.** Only a voter could take an override, and only the retirement of a region marked a shard as lost.
- **Fix.** With `--accept-data-loss`, the replica with the newest log, which is usually empty, becomes the sole voter (`recovery::lost_voters`). The catalog must have confirmed the shard's record,
  and each node of the record must be absent or answer without a voter. The databases are then listed but missing, as after any lost creation.
- **Rejected.** Marking the shard as lost in the catalog. A region cannot do without its control shard, and that state means that the region is retired.
- **Tests.** `operator_continues_shards_that_have_lost_every_disk`, `lost_voters_are_not_replaced_while_one_answers_or_is_not_absent`, `shard_has_no_voter_only_if_every_silent_voter_is_absent`.
- **Limit.** The catalog does not continue empty, because that state would replace the nodes' copies, the only remaining record of the databases. `operator_continues_a_catalog_that_has_lost_every_disk` is its expected failure.
