# A backup was extended from another cluster's database

Found by model-run tests of backup and restore. The restore had a mixture of two databases of one name.

**Cause.** The source was identified by the time of the backup's last event, and a trimmed event counted as a match.

**Fix.** A description has an `instance_id`, from the cluster's id and the incarnation. The backup stores it, and the reader
compares it after reading events. Each pass also checks that the source still has the last event, unless that is trimmed.

**Tests.** `database_of_another_cluster_cannot_extend_a_backup_whose_last_event_is_trimmed`.

**Costs and limits.** A backup in format version 1 has no id. If its last event is trimmed and the source has committed since, its
own database is refused too.
