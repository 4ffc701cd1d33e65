# A flipped bit in the `MANIFEST` made the start loop

Found by model-run tests of storage.

**Symptom.** After a record's type changed from 1 to 5, the node spun on one core, logged nothing and ignored SIGTERM.

**Cause.** RocksDB 11.8 rejects a recyclable record type before it verifies the checksum, without consuming the record, and then reads it again.

**Fix.** The checksum covers the type, and [the check of the manifest](torn-manifest-after-power-loss.md) verifies it first.

**Test.** `every_flipped_bit_is_corruption_and_changes_no_file`.
