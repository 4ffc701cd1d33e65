# Below about 9 Mbit/s to S3, `restore` and `backup` transfer the same objects repeatedly and make no progress

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/s3-timeout-livelock.py` shows it.

- **Class:** crash or hang.
- **Trigger:** a healthy S3 server behind a steady link of 6 Mbit/s, and a backup with 8 or more full objects (36 MiB, 50 s on that link).
  By calculation, about 110 concurrent restores on a link of 1 Gbit/s have the same effect.
- **Expected:** the restore finishes after about 50 s.
- **Actual:** unfinished after 110 s, with 24 `operation timed out` retries of the same 8 objects. The link carried 78 MiB.
  A backup of 112 MiB over 4 Mbit/s (`--upload --bundle-count 130 --mbit-per-s 4 --timeout-s 330`) had stored 28 MiB after sending 157 MiB,
  with 36 retries of the same 4 objects.
- **Cause:** `open_bucket` in crates/kuroshio-backup/src/location.rs keeps the default `ClientOptions` of object_store, whose timeout of 30 s
  covers a whole request, including its body. `PREFETCHED_OBJECT_COUNT` (restore.rs) and `MAX_SCANNER_COUNT` (snapshot.rs) run 8 transfers of
  4 MiB at once. They share the link, time out together, and `retry_request` restarts each at its first byte, until `--timeout-s`.
- **Repeats:** 2 of 2 for `restore`, 1 of 1 for `backup`. The control, with `AWS_TIMEOUT=600s` on the same link, finishes after 51 s.
- **Elsewhere:** `--follow` has no retry limit, so its first scan never ends.
- **Fix:** time out a request only when it makes no progress, or halve the concurrency and double the timeout after each timeout.
