# A later restore started below an earlier one

Found by model-run tests of open leads. The source's numbers led the clock at the first restore and not at the second, which
started 2^48 lower.

**Cause.** The lead was measured against the time of each restore.

**Fix.** It is measured at the backup's first point. The last point would change with an extension. An import measures it against
a constant time. A load waits up to 2 s for the cluster's clock to reach its own, so that a backup of the result does not take
that skew for a lead.

**Tests.** `later_restore_starts_higher_after_the_clock_has_passed_the_source`.

**Costs and limits.** Two separate backups of such a source, one begun before the clock passed it and one after, still have
different leads: nothing records when a database was created.
