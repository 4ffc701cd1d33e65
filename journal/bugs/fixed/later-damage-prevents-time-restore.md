# A damaged file from after the time prevented `restore --time`

Found by model-run tests of backup and restore. The restore failed for a database that was idle from T until after the missing file.

**Cause.** A restore read up to the first event after T, and failed at any unreadable file on the way.

**Fix.** A restore passes a damaged file with a warning. If the chain's next event has the next sequence number, the file had none. Otherwise the restore succeeds only if the file's receipt shows that all its events follow T.

**Rejected by reasoning.** The time bounds in earlier files miss the case after an idle period, because idle passes store no file.

**Limits.** A file of an earlier release has no receipt, so it is still needed if it holds the database's first event after T.

**Tests.** `damage_after_a_time_does_not_prevent_its_restore`.
