# After one commit under fast clocks, backups could not be restored, and a restore under that name refused every UUIDv7

- **Found by** model-run tests of the operator's tools.
- **Cause.** The commit time never decreases. A backup had only the UUIDv7s ahead of it, so a restore waited for it. The end of a load raised the horizon to it.
- **Fix.** The export and the horizon use the earlier of the commit time and the clocks. A backup that begins after the correction
  records `leading_time_ms`, for which a restore waits only if [ids of that time are missing](restore-repeats-fast-request.md).
- **Test.** `backup_after_corrected_clocks_restores_with_its_request_ids`.

A backup that began before the correction lacked the UUIDv7s that carried the fast time, so its later points were refused. A step
[no longer moves the commit time](../../decisions/node-clock.md), so those ids are exported (`backup_that_spans_fast_clocks_restores_to_its_end`).

**Limit.** After a majority has started with fast clocks, `backup` still fails and asks for a new location, and `restore` refuses those points. Restoring them
early could execute an id twice. A second scan of the ids would lift that, and was not built.
The two tests of `backup_clocks.rs` with `a_start_with_fast_clocks` in their names are expected to fail.
