# A full disk can refuse pops, deletions and strong reads of expired keys

Found by a model-run audit of the guarantees.

- **Cause.** Each of them writes a log entry, a feed event and a request record before any space returns. They are refused with a few MiB left, or once removals have used their allowance. The deletion of a database is still accepted.
- **Why it stays.** A preallocated file would only move the threshold: the removal of a small key takes more space than it frees until the feed is trimmed. A read that is answered without its entry could be contradicted after a correction of the clocks.
  This follows from reading. Only the [rate of the reads' entries](../fixed/expired-reads-take-space-of-deletions.md) was limited.
- **Test.** `nearly_full_disk_accepts_a_pop_a_deletion_and_a_read_of_an_expired_key` is expected to fail.
