# `force-recovery` reports success, but the survivor of two voters waits for ever if a learner is absent too

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/force-recovery-ignores-absent-learner.py` shows it.

- **Class:** crash or hang (a database is unavailable for good, although its leader never stopped and holds every commit), and a false success.
- **Trigger:** 3 nodes. One gets a new disk and is copying a shard as a learner. It and one of the two voters then fail for good. The operator runs
  `force-recovery --absent us-east-2,us-east-3 --confirm-current-disks`.
- **Expected:** the survivor continues alone, as it does if the same two nodes fail without the learner's return in between.
- **Actual:** exit code 0, "Node us-east-1 no longer waits for us-east-2, us-east-3". `/readyz` still says "shard 0.1 is candidate and waits for
  us-east-2, us-east-3", and reads get 503. A second run does the same. Starting both nodes with empty disks does not help either.
- **Cause:** `holds_every_commit` (crates/kuroshio-replica/src/replica/recovery/survivor.rs) needs an answer from every member but the lost voter.
  Unlike `list_awaited_nodes`, it ignores `waived_nodes`. `has_answer_from` needs the learner's old id, so an empty disk cannot answer for it.
  The command (`force_recovery` in crates/kuroshio) prints its success without looking at the replicas again.
- **Repeats:** 2 of 2. `--control` (no learner) serves the read after the override, exit 0.
- **Elsewhere (by reading):** the learner of a repair or drain, and a removed member that has returned and is catching up.
- **Fix:** accept a waived node in `holds_every_commit`, and warn that a promoted learner may have committed with the absent voter.
  Let the command wait until each listed shard has a leader, and exit with 1 otherwise.
