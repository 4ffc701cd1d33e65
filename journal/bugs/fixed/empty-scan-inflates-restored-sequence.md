# A database that was scanned before its first commit was restored 2^48 too high

Found by model-run tests of backup and restore. A later restore of the same source had lower sequence numbers.

**Cause.** The first point of such a chain has the time 0, so its `initial_sequence` looked like a lead over the clock.

**Fix.** The lead is measured at a time at which the database existed: at least its creation.

**Limits.** An `initial_sequence` that leads the clock during one backup's first scan, and not during another's, still gives different leads.

**Tests.** `scan_before_the_first_commit_does_not_raise_the_restored_sequence_numbers`.
