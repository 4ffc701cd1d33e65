# An idle follower reported a time that it had not stored

Found by model-run tests of the operator's tools. After a kill, `restore --time` refused a reported `last_time_ms`.

**Cause.** An idle pass was left to a manifest up to 60 s later.

**Fix.** It replaces the small object `progress` before its report. A restore to a time applies that if it follows the last feed object.

**Rejected.** Reporting the stored time would make an idle backup look 60 s behind.

**Costs.** One write per idle pass.

**Tests.** `time_that_an_idle_follower_has_reported_is_restored_after_its_kill`.
