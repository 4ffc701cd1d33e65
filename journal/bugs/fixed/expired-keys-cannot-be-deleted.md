# Expired keys kept a low disk full, and `delete_range` did not remove them

- **Found by** model-run tests of the [fix that pauses expiry](expiry-fills-low-disk.md). 300 MB of expired values stayed, and every write got `disk_full`.
- **Cause.** A range deletion writes only live rows, and leaves the others to the paused maintenance.
- **Fix.** On a low disk, each `delete_range` lets its database remove 10,000 expired keys [of its range](empty-range-deletion-exhausts-disk.md), as many as it could have deleted itself. The disk throttle paces these runs.
  Resuming without a request would let small keys use up the space that deletes and pops need.
- **Cost.** The space does not return unaided.
- **Tests.** `each_range_deletion_on_a_low_disk_removes_up_to_10_000_expired_keys`, `partial_expiry_resumes_after_a_pause`.
