# A power loss during a flush quarantined intact data

Found by model-run tests of durability.

**Symptom.** The power failed while RocksDB synced an append to its `MANIFEST`. ext4 had committed the new size but not the last block, so the
record ended in zeros. The node reported `checksum mismatch` and quarantined its log and store. Replicas flush together, so all three could do so.

**Cause.** RocksDB's reader tolerates only a short last record, and nothing recorded which part of the file had been synced.

**Fix.** Each sync of `MANIFEST-N` also syncs its length to `N.synced`, before RocksDB acts on the new records. A start walks the records
(`crates/kuroshio-rocksdb/src/manifest.rs`). An invalid one below that length is corruption, and any other is truncated.

- The length is a lower bound, and valid records after it are kept. Truncating to it would let a stale length file discard flushes.
- Judging by content alone was rejected: a file that lost its synced end looks exactly like a torn one, and RocksDB would delete the table files
  of the lost records. That judgement remains only for a manifest without a length file, at the first start after an upgrade. There
  [the log reveals a truncation](upgrade-accepts-truncated-manifest.md), and an unsynced hole before a valid record is still quarantined.

**Tests.** `sole_voter_survives_a_power_loss_during_a_sync_of_the_manifest`, and `crates/kuroshio-rocksdb/tests/manifest.rs`.

No test of real processes lost unsynced writes, because SIGKILL keeps the page cache. `operations/volatile_disk.rs` now records a process's syncs
through `LD_PRELOAD`, and rebuilds its directory from them. Loop devices would test a real file system, but need root, and the kernel's
writeback would make a missing sync pass at random.

**Cost.** One more `fdatasync` per flush and compaction, on their threads.
