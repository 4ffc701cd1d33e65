# A node with a full disk logged "cannot pause or resume the compactions" 20 times a second

Found by a model-run test.

- **Cause:** RocksDB writes a file of options after each change, which fails on a full disk. The change was retried after each measurement of the disk, although RocksDB had already applied it.
- **Fix:** A failed change is retried once the disk is no longer full. A change to the other value is still made at once.
- **Test:** `automatic_compactions_resume_after_a_failed_write_of_the_options` in `rocks_store.rs`.
