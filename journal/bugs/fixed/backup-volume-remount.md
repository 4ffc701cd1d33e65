# A followed backup wrote below the mount point of its volume

Found by model-run tests of durability. After an unmount of 3 s, `--follow` and a further backup succeeded, and the restore found
an object missing.

**Cause.** The library's directory store creates missing parents, and no run checked that counted objects exist.

**Fix.** The directory store is now `directory.rs`. It creates the backup's randomly named subdirectory once, and each write
starts as a temporary file in it. A missing subdirectory is a transient error, or a final one if the location holds another
backup. Each run checks that all counted objects exist. Keeping the directory open would make `umount` fail, and device and inode
numbers can change with a remount, so neither is used.

**Tests.** `followed_backup_writes_only_to_the_directory_that_holds_it`, `extension_refuses_a_backup_that_lacks_an_object`.

**Costs and limits.** One request per object at the start of each run. A follower whose directory was deleted retries, with a
message, until it is stopped.
