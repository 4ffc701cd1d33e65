# A node does not start on a disk that a foreign file has filled

Found by a model-run review of the [disk budget](../../decisions/disk-budget.md#limits). `tests/known-issues/full-disk-prevents-start.py` shows it. No fix has been tried.

- **Seen.** The node exits with `No space left on device` when RocksDB writes a new manifest. With 20 MiB free, it starts and answers reads.
- **Cause.** The writes of a start rely on free space, which the budget cannot keep from other programs. A foreign file can also end a running flush or compaction; the test does not show that.
- **Possible fix.** Keep a preallocated file, and release it on `ENOSPC` and at the start.

Seeds 2339, 7320275, 7320482 and 7300925, each at a commit shortly after `9610b305`, failed with "the node has filled its disk"; in at least the first three, a foreign file had left 4,096 bytes.
That is about one run in 3,000, and 145,000 runs before `3fea47d4` had none, so a later change may have made it more likely. The write that takes the space is not traced.
