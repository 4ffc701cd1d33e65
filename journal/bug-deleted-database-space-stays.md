# The history of a deleted database stays on the disk if it was under an eighth of the node's history

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/deleted-database-space-stays.py` shows it.

**Class:** other promise.

**Trigger:** nine databases write in turn, so their data is mostly feed and shares segments. One is deleted: 50 MiB of history, or 10.3% of the store. There is no fault.

**Expected:** about 50 MiB return within seconds.

**Actual:** no byte of it has returned after 70 s. With five databases (`--database-count 5`, 19.6% of the store), 39 of 89 MiB return.

**Cause:** `select_rewritten_segments` in crates/kuroshio-storage/src/history/reclamation.rs rewrites segments only while the garbage exceeds an eighth of the history (`MIN_TOTAL_TO_GARBAGE_RATIO`), and stops as soon as it is below that. So up to an eighth of the history stays after any deletion, also at the disk reserve, until the neighbors' retention ends or for 6 hours. docs/storage.md states the eighth; the runbook's tenth holds only for rows and blobs.

**Repeats:** 2 of 2 runs with nine databases, 1 of 1 with five. Control (all nine are deleted): all 446 MiB return in 7 s, exit 0.

**Same mistake elsewhere:** restart-forgets-deleted-database. `purge_outcomes` in crates/kuroshio-pipeline/src/format/request_record.rs also keeps small outcomes for the whole `request_retention_ms`: in one run, a node's only database had 600,000 adds (40 MiB), and the store still had 34 MiB 80 s after its deletion.

**Suggested fix:** count the bytes that section deletions free, as `deleted_blob_bytes` does, and rewrite until they are gone once they reach a tenth. Or state the real bound in the runbook.
