# `backup` to a directory without hard links failed after the whole scan

- **Found by** model-run tests of durability.
- **Cause.** An exclusive creation needs `RENAME_NOREPLACE` or `link`, and exFAT under FUSE has neither.
- **Fix.** There, the test for the file and the rename happen under a lock of the directory. The lock is not used elsewhere, because
  network file systems may keep it local to one machine.
- **Test.** `one_concurrent_creation_succeeds_without_hard_links`.
