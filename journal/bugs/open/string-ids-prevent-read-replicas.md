# A database with many string ids never gets a read replica, however small its rows are

Found by a model-run test. `tests/known-issues/string-ids-prevent-read-replicas.py` shows it. No fix has been tried.

**Severity:** low. Plain use; the database's reads stay limited to its followers, permanently.

**Promise:** C48, "A busy database gets 3 to 14 read replicas". C50 and `read-replicas.md`: a row needs its key, its value and about 220 bytes, and only "a larger database" is read from its followers.

**Trigger:** A database with **one row** has had 240,000 commits under string ids of 128 bytes, and becomes busy with reads (`memory_mib = 512`; the script lowers the thresholds of `[read_offload]`). The purchase recipe uses string ids, so a popular title reaches this at any `memory_mib`.

**What I saw:** `read_replicas` is empty, `size_bytes` is 46,295,269, and the node logs "the database exceeds the free memory for read replicas". With UUIDv7s, the same database gets its read replica.

**Repeats:** 4 of 4 runs; control 0 of 2.

**Cause** (read): `Source::open` in `kuroshio-read-replica/src/source.rs` compares `status.size_bytes` with the free memory. That size includes the permanent request records, which a copy never loads, and which are never freed.

**Fix:** Compare only the size of the rows, or drop the test and rely on `try_reserve_memory`.
