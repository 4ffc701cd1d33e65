# kn28 remains if the only running node missed the rotation

Found by a model-run test. `tests/known-issues/stale-node-verifies-stale-directory.py` shows it. No fix has been tried.

**Severity.** Low. The guard of 8258bac1 is incomplete.

**Promise.** O7: all commands but `show` refuse a directory from before a rotation.

**Trigger.** The authority is rotated with `--absent a-3`. Then a-1 and a-2 are stopped, and a-3 runs with its old files. `rotate certificates` runs in a copy from before the rotation, without `--offline`.

**Seen.** It exits with 0, and tells the operator to distribute files under the retired authority, although it prints that the node "cannot rule out that the token was revoked".
With `--control` (no node runs), it is refused. The script does not distribute the files; `kn28` shows that consequence.

**Cause.** `Session::require_current_secrets` (`crates/kuroshio/src/cluster/session.rs`) returns `!known.is_empty()`, although "a minority may have missed a rotation".

**Fix.** Count the directory as verified only if a majority of its nodes show its secrets, or if `refresh_topology` succeeds.
