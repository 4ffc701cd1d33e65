# Outcomes of several MB under string ids take a small node beyond `memory_mib`

Found by a model-run test of the memory fixes. `tests/known-issues/erased-outcomes-exceed-memory.py` and `tests/known-issues/recorded-outcomes-exceed-memory.py` show it.

| Outcomes of 6.75 MB, on nodes of 512 MiB | Peaks with string ids, MiB | With UUIDv7s |
|---|---|---|
| Erasures in 100 databases at once | 661 to 700 | 282 |
| Batches of one commit for each of 120 databases | 533 to 685 | 376 |

**Cause.** The records of string ids are values in the state store's table of requests, so each such outcome is one block. During the erasures, `kuroshio_store_memory_bytes` reached 271 to 515 MiB of a share of 80,
while the leaders had at most 12 MiB in flight. Probably each iterator and each compaction holds one such block for every sorted run; that was not traced.

**Attempts.** [A budget for the sweeps](../fixed/erasure-sweeps-reserve-no-memory.md) lowered the peak from 1,176 MiB. Reserving four copies of a record, which permits one scan at a time, gave 686 and 880 MiB, and was undone.

**Possible fix.** Keep large records in blob files, as the table of rows does. That is untried, and needs their garbage collection and their disk space accounted for.
