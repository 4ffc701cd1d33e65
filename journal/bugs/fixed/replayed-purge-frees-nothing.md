# A purge that a move replayed freed nothing on the target

- **Found by** model-run tests of storage, by reading. The outcomes of a deleted database would stay on the target's disks for `request_retention_ms`.
- **Cause.** A purge was recognized by its sequence number, and the target has none before its activation.
- **Fix.** There it is recognized by its empty outcome.
- **Test.** `replayed_purge_deletes_the_previous_value`, which checks the write batch and not the disk.
