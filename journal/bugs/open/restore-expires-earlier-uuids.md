# After a restore, an earlier UUIDv7 gets `request_id_expired` within its retention

Found by model-run tests of the known bugs. `uuid_within_its_retention_keeps_its_outcome_after_a_restore` shows it.

- **Symptom.** The retry is not executed again, but its outcome cannot be learned. The guarantees state this.
- **Cause.** Feed events and scans export only string ids and UUIDv7s from fast clocks, and the end of a load expires all earlier UUIDv7s.

## Attempt

The feed stored every UUIDv7, and the scan exported all within `request_retention_ms`. The end of the load still raised the horizon, so an id without a record stayed expired.
Retries of an id from the snapshot and of one from the feed then got their original outcomes, under a new name and under the deleted one, and neither applied twice.

One run each of the release build on a loaded machine, with 200,000 increments of one counter:

| | Without | With |
|---|---|---|
| `feed_bytes` | 4.0 MB | 12.0 MB |
| Extension of a backup from the feed | 0.5 s, 5.2 MB | 10.5 s, 22.6 MB |
| New backup | 0.1 s, 2.4 kB | 1.0 s, 18.0 MB |
| Restore under the deleted name | 0.2 s | 2.5 s |

It was rejected, because it replaces an unknown outcome with worse failures:

- **A restored database can refuse new commits.** Restored records are 18% larger, and their retention starts again. A source with 31.3 MB of its 33.6 MB of `max_request_bytes` accepted 1,000 further commits.
  Its copy had 37.1 MB, and refused 1,000 of 1,000. The reason was `request_id_quota_exceeded`.
- **Backups would get gaps sooner.** At those sizes, the default `max_feed_bytes` holds an hour up to 5,000 commits/s instead of 15,000, in every database, with or without a backup.
  The extension read 19,000 events/s, probably because it scans a bucket of records for each id.
- **An outage lasts longer.** At 80,000 ids/s, the default hour of 10,000 commits/s would add 7.5 minutes to a restore.

A fix needs an export and an upload of whole buckets of records beside the feed, with their original times and sizes. That is a new format of backups and of loads.
