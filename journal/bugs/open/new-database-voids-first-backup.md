# A database that is created during a first `backup --all` leaves no time that `restore --all --time` accepts

Found by a model-run test of [the omission of new databases](../fixed/new-databases-keep-backup-running.md), which causes it. `tests/known-issues/new-database-voids-first-backup.py` shows it.

- **Symptom.** The run reports the time of its first listing, which precedes the first points of its later scans. Any later time has no list of the databases.
  A restore without `--time` succeeds without the new database, and without a warning. The next run adds the database, and a common time.
- **Cause.** `omission_time_ms` stops `Progress::catalog_time_ms`, and neither the report nor the manifest names an omitted database.
- **Not fixed.** Nothing was built. Omitting databases only once the first scans have finished would cover a single creation, but not constant ones.
