# An overtaken `finalize` reported a cluster version that no longer held

Found by a model-run test of upgrades.

**Effect.** It failed with "the cluster version remains 7" and named healthy nodes, after another call had raised the version for good.

**Cause.** Nodes skip to the latest revision of the version record. The earlier call took them for silent, and built its error from the topology before its wait.

**Fix.** The report of a later revision ends the wait. If any report is missing, the call reads the record again, and returns the retryable error of an overlap if it has changed.

**Test.** `overtaken_finalization_does_not_report_the_earlier_version`. Its first form passed without the fix, because the second call began before the first one read the reports.
