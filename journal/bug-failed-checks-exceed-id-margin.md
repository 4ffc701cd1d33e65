# One rejected bundle under a string id exceeds the margin of permanent ids almost six times

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/failed-checks-exceed-id-margin.py` shows it.

- **Class:** other promise (a bounded excess of about 6 MB per database).
- **Trigger:** `max_size_bytes = 100000`. One bundle with a string id has 100 failing checks of a value of 60 kB. No fault.
- **Expected:** `size_bytes` stays near 1,148,576, and a cancellation under a string id still works.
- **Actual:** 6,061,775, for the life of the database. The margin for cancellations is used up too: one gets 403 `request_id_quota_exceeded`.
- **Cause:** `check_size_margin` (crates/kuroshio-pipeline/src/record_limit.rs) admits the record that crosses the margin, whatever its size.
- **Repeats:** 2 of 2. `--control` (the same checks in 100 bundles) ends at 1,201,343 and accepts the cancellation, exit 0.
- **Elsewhere (by reading):** a `pop` of 1 MiB under a string id.
- **Fix:** refuse a bundle whose actual record would end beyond the margin, or state the largest excess in the manual.
