# A power loss soon after the installation lost every commit

Found by model-run tests of durability.

**Symptom.** Three nodes were installed with `cp -r`, acknowledged commits, and lost power within 30 s. Each `identity.json` was then empty, so
each node quarantined its synced data.

**Cause.** A node read its identity from the page cache, and never synced it. The same held for a data directory that was copied to a new disk.

**Fix.** A start syncs the identity, the log, the store and the catalog's copy, with every directory on the way to them (`file_sync.rs`).
`syncfs` was rejected: it waits for the writes of every other program on that file system, and misses a log that is linked to another one.

**Tests.** `commits_survive_a_power_loss_just_after_the_installation` and `commits_survive_a_power_loss_just_after_the_data_was_copied_to_new_disks`.

**Cost.** One `fsync` per file at each start, on 16 threads.
