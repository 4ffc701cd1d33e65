# One batch of retries loads all recorded outcomes at once, and takes a node to over twice `memory_mib`

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/retried-outcomes-exceed-memory.py` shows it.

**Class:** other promise (unbounded memory; a crash where the kernel enforces a limit).

**Trigger:** 200 bundles, whose UUIDv7s were created together, are each rejected by 80 failed checks on 60 kB values. One `/v1/batch` request of 600 kB retries them.

**Expected:** at most 512 MiB, with the excess delayed or refused before it is read.

**Actual:** the peak resident memory rises from 147 MiB to 1,084 to 1,272 MiB. 192 of the 200 calls then get `overloaded`, which tells the client to repeat them. By arithmetic, 1,024 cancellations of such ids in one batch could load up to 6.5 GB; a write token for one database suffices.

**Cause:** `Database::deduplicate_arrivals` in crates/kuroshio-pipeline/src/database/admission.rs puts all ids of `job_read_count` time buckets into one `Task::FindRequests`. `find_records` in crates/kuroshio-pipeline/src/format/request_record.rs copies the reply of each, without a `ResultMeter`. Admission has charged only the size of the requests. The gateway refuses the replies only after they exist.

**Repeats:** 2 of 2 runs. Control (the same retries one at a time): 166 MiB, exit 0.

**Same mistake elsewhere:** retries of 1,000 pops of 1 MB took a node from 99 to 486 MiB, and 900 cancellations of ids with 1 MB outcomes from 118 to 311 MiB. `Task::Lookup` has no meter either, but reads one record per job.

**Suggested fix:** reserve the bytes of found records in the budget of read results. End the task when the reservation is refused, and queue or refuse its remaining ids.

**From a second reproduction, partly by reading:** first executions reached 551 MiB with 160 bundles (`--first-execution`), and 589 MiB with 60 under the admin token. Evaluation stops only at `max_unapplied_bytes` (128 MiB per database, whatever `memory_mib` is), and the entry is held in several copies. `Task::Lookup` has no meter either, but 400 lookups peaked at only 241 MiB.
