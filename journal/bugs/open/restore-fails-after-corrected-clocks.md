# After one commit under fast clocks, backups could not be restored, and a restore under that name refused every UUIDv7

- **Found by** model-run tests of the operator's tools.
- **Cause.** The commit time never decreases. A backup had only the UUIDv7s ahead of it, so a restore waited for it. The end of a load raised the horizon to it.
- **Fix.** The export and the horizon use the earlier of the commit time and the clocks. A backup that begins after the correction
  records `leading_time_ms`, for which a restore waits only if [ids of that time are missing](restore-repeats-fast-request.md).
- **Test.** `backup_after_corrected_clocks_restores_with_its_request_ids`.

**Open.** A backup that began before the correction lacks the UUIDv7s that carried the fast time. Restoring it early could execute them twice, so
its points from the error on are still refused (`backup_that_spans_fast_clocks_restores_to_its_end`). `backup` now fails and asks for a new location.
A fix needs a further kind of object, with the ids from a second scan. It was not built.
