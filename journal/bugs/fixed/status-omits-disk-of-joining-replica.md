# `status` did not name the disk on which a snapshot did not fit

- **Found by:** a model-run test with small disks; the cause by reading.
- **Symptom:** A node stayed `joining`, and `status` said only that it had not caught up.
- **Cause:** A replica deletes a partial snapshot and waits up to 640 s for more space. The disk is then above its reserve, so it had no warning.
- **Fix:** The replica reports `lacks_snapshot_space`, and the node's problem names the disk and the remedies.
- **Tests:** `snapshot_that_did_not_fit_is_repeated_after_a_change_of_size_or_a_delay`, `abandoned_snapshot_does_not_flush_without_space`.
