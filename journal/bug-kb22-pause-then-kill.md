# After a pause of one node and the death of another, the remaining two commit nothing

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/kb22-pause-then-kill.py` shows it.

- **Class:** hang; a regression since `26ebd78`. No commit is lost.
- **Trigger:** SIGSTOP C for 13 s, SIGKILL B, SIGCONT C. With `--regions`, a pause of 4.5 s suffices, and the catalog stops too.
- **Expected:** A and C commit. `26ebd78` does so after 0.01 s (`--released`, which passed 2 of 2).
- **Actual:** no commit in 40 s; A is a candidate that waits for B. After `force-recovery` a commit takes 0.05 to 0.5 s.
- **Cause:** `Outages::has_timed_out` (crates/kuroshio-replica/src/outage.rs) and `plan_change` (leader/reconfiguration.rs) remove a member that is only silent.
- **Repeats:** 2 of 2 in each variant. The controls (pauses of 5 s and 1.5 s) pass.
- **Fix (possible, at a cost):** remove a voter only after a reset connection, or when another voter stops gracefully. That restores this case, and gives up C25 for a
  crash during a silence. Serving both orders takes a tie-breaker: a removed member that has not restarted lets one of the two voters, which has not restarted
  either, replace the other. The replaced voter is then unfenced, as in KB-3, so that design needs simulation first.
