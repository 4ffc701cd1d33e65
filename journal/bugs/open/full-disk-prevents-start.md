# A node does not start on a disk that a foreign file has filled

Found by a model-run review of the [disk budget](../../decisions/disk-budget.md#limits). `tests/known-issues/full-disk-prevents-start.py` shows it. No fix has been tried.

- **Seen.** The node exits with `No space left on device` when RocksDB writes a new manifest. With 20 MiB free, it starts and answers reads.
- **Cause.** The writes of a start rely on free space, which the budget cannot keep from other programs. A foreign file can also end a running flush or compaction; the test does not show that.
- **Possible fix.** Keep a preallocated file, and release it on `ENOSPC` and at the start.
