# A clock step during a report stops a node's own commits

Found by a timeout of `restore_refuses_a_snapshot_that_lacks_ids_ahead_of_the_clock`.

**How it showed.** After the time of a one-node cluster had advanced by more than 12 hours, `restore` hung, and the node logged "no report has changed recently".

**Cause.** A report got its commit time before the step, and its reply after it. `ClusterClock` took the difference for an error of the node's clock, so the node's ids were refused as expired. The node then corrected its clock with the time of a read. That is the time of the last commit, which a refusal does not advance. Only a report of another node, or the expiry of a stored one after 24 hours, ended this.

**Fix.** After that refusal, the node takes the later of the last commit time and `min_next_time_ms`, which the clocks of a quorum have reached. Its ids are refused for at most one more report interval.

**Failed attempt.** A test with a step of one day passed without the fix, because the stored report expired.

**Test.** `restore_succeeds_after_a_clock_step_during_a_report`.
