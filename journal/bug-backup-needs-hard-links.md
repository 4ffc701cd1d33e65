# `backup` to a directory without hard links fails after the whole scan

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/backup-needs-hard-links.py` shows it.

- **Class:** other promise (minor).
- **Trigger:** the directory is on exFAT. By reading, any file system without `link` is affected, such as FAT and many FUSE or SMB mounts.
- **Expected:** the backup succeeds, or is refused at its start with the reason.
- **Actual:** it writes all snapshot objects, and then exits with 1: `cannot write .../manifest.json: ... Unable to rename file: Operation not permitted`.
  The message suggests a permission problem, and the objects remain.
- **Cause:** `LocalFileSystem` of object_store implements `PutMode::Create` with `hard_link`. `Backup::create_backup` and `Backup::store_events` in
  crates/kuroshio-backup/src/backup.rs use that mode.
- **Repeats:** 2 of 2. The control on ext4 passes.
- **Elsewhere:** the support of an S3 server for `If-None-Match` is not probed either.
- **Fix:** probe `PutMode::Create` twice in `Location::create`, and document the requirement; or use `renameat2` with `RENAME_NOREPLACE`.
