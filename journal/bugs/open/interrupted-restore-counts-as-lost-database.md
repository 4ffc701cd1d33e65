# A restore that was interrupted twice is refused, and the backup reports a lost database

Found by a model-run test. No fix has been tried.

**Kind:** a false report of data loss, and a refused restore. The `--sequence` that the error names restores the database.

**Promise:** after an interruption, the same command starts over.

**Trigger:** `game` is deleted after a complete backup. `restore game` is killed twice, while `backup --all` extends the location.

**Expected and actual:** the third restore should succeed. It fails with `a database "game" was deleted before its first scan`, although that database was the first incomplete copy.

**Cause (read):** `Load::begin_load` deletes the incomplete database and creates the next at once, so no pass sees its tombstone. Only the tombstone shows that it was an unfinished load (`DatabaseRecord::is_deleted_load`).

**Fix:** store in the successor's catalog record that its predecessor was an unfinished load, which is a new format. It is not enough that a pass saw the copy incomplete: it may have finished and served clients before the next pass.
