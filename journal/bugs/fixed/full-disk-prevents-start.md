# A node did not start on a disk that a foreign file had filled

- **Found by** a model-run review of the [disk budget](../../decisions/disk-budget.md#limits).
- **Symptom.** The node exited with `No space left on device` when RocksDB wrote a new manifest.
- **Cause.** The writes of a start relied on free space, which the budget cannot keep from other programs.
- **Fix.** The preallocated file `data/startup-space` has 8 MiB. A start shrinks it until 4 MiB are free, and it grows again once snapshots fit.
- **What remains.** A program that keeps taking all released space prevents the third start.
- **Test.** `node_starts_twice_on_a_disk_that_a_foreign_file_has_filled`, on real processes.
