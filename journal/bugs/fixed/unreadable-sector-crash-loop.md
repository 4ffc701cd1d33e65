# An unreadable sector was never repaired

Found by model-run tests of the core.

**Symptom.** btrfs reported one flipped bit as `EIO`. The node exited at each read of that value, restarted, and was never down long enough for a repair.

**Cause.** Every failed system call counted as transient, and left no record for the next start.

**Fix.** A read that fails with `EIO` is recorded in `data/read-error.txt`. The next start reads that file from the disk again. If it still fails,
while a new file can be written and read back, the content is quarantined. A quarantine at the first error was rejected: a short outage of
shared storage would then discard every replica. An unreadable `identity.json`, `owner.json` or directory still fails each start, so the node
stays down and its replicas are replaced.

**Test.** `failed_read_causes_a_quarantine_only_if_its_file_stays_unreadable`.
