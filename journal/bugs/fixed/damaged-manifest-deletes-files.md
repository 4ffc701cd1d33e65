# A flipped bit in the `MANIFEST` deleted the data files

Found by model-run tests of storage.

**Symptom.** After a high bit of a record's length flipped, a sole voter started without an error and deleted 397 MiB of table, blob and history files.

**Cause.** RocksDB takes a record that exceeds the last block for a torn tail, and purges the files that the shortened manifest lacks.

**Fix.** In [the check of the manifest](torn-manifest-after-power-loss.md), an invalid or missing record below the synced length is corruption, and RocksDB never opens the directory.

**Tests.** `every_flipped_bit_is_corruption_and_changes_no_file` and `loss_of_synced_records_is_corruption`. The earlier test flipped one fixed bit.
