# A backup joined the lost history of its source with the new one

Found by model-run tests of the operator's tools, after `force-recovery --accept-data-loss`.

**Cause.** The backup's last event counted as a match once the source had trimmed it.

**Fix.** The descriptor keeps the commit time of the latest trimmed event, and the backup compares it. A pass also checks its history after reading. An event that an earlier release trimmed still counts as a match.
See [the design](../../decisions/lost-history.md) for the options and costs.

**Tests.** `backup_refuses_another_history_whose_differing_event_is_trimmed`.
