# Overwritten large values took five times their size

- **Found by** a model-run test.
- **Symptom.** A database of 100 MiB that was written five times kept 500 MiB. The manual allows 1.7 times.
- **Cause.** A blob counts as garbage only once a compaction has dropped its key, and RocksDB starts those by the number and size of the table files, which hold only keys.
- **Fix.** Reclamation estimates the blobs that the rows above the last level may hide. It compacts those keys once that exceeds a tenth of all blobs, 10 MiB, and the size of the rewritten keys.
- **Costs.** Insertions of large values cause these compactions too. A store with more bytes of small rows than of blobs is left to RocksDB, so the bound holds for its total only.
- **Test.** `overwritten_values_leave_the_disk_without_an_automatic_compaction`.
