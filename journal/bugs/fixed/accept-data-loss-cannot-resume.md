# `--accept-data-loss` could not resume old disks after a rolling restart

- **Found by** model-run tests of the [watermarks](../../decisions/watermarks.md), before their release.
- **Symptom.** After all data directories were restored on purpose, every replica was `joining`, and no command resumed a shard.
- **Cause.** A replica adopted the membership of its watermark. A node that had rejoined under a new id thus retired the id on its old disk, durably.
- **Fix.** A watermark now only makes a replica wait, and changes nothing on its disk. The position suffices for that, because a later membership
  implies a later entry. The stored membership only tells a node that it need not open a shard which it has left.
- **Tests.** `operator_resumes_old_disks_whose_replica_ids_were_replaced`.
