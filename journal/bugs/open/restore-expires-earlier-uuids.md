# After a restore, an earlier UUIDv7 gets `request_id_expired` within its retention

Found by model-run tests of the known bugs. `uuid_within_its_retention_keeps_its_outcome_after_a_restore` shows it.

- **Symptom.** The retry is not executed again, but its outcome cannot be learned. The guarantees state this.
- **Cause.** Feed events and scans export only string ids and UUIDv7s from fast clocks, and the end of a load expires all earlier UUIDv7s.
- **Not fixed.** Nothing was built. Every feed record and backup would need each commit's id and outcome, and a restore one commit per id: 36 million for the default hour at 10,000 commits/s.
