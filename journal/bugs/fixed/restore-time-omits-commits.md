# A restore to a time omitted a commit before that time

Found by model-run tests of backup and restore. `restore --time T` succeeded without a commit that had its time 250 ms before T,
and that waited for an fsync during the backup.

**Cause.** The backup's time bound came from its own machine's clock, and covered acknowledgements, not commit times.

**Fix.** The leader's description has `min_next_time_ms`: the time of its first uncommitted bundle, or its clock before the read
barrier. A pass reads on to the end of a millisecond, so that the reported `last_time_ms` can be restored. Accepting only times
before the last commit would have refused every recent time of an idle database. The bound is not replicated, which would cost a
log entry per extension, so a later leader keeps to it only if the cluster's clock does not step back.

**Tests.** `restore_to_a_time_has_every_commit_up_to_it_or_is_refused`,
`next_commit_time_is_bounded_by_the_first_uncommitted_bundle_and_the_start_of_the_barrier`.

**Costs and limits.** The bound in format version 1 is ignored, so such a backup refuses times from its last commit on.
