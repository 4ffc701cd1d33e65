# The databases of an interrupted bulk creation keep appearing for minutes, not after 3 s

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/interrupted-bulk-creation-is-slow.py` shows it.

- **Class:** other promise (late, not wrong; nothing is lost).
- **Trigger:** SIGKILL of the gateway during one `POST /v1/databases` with 30,000 names. It is restarted 0.5 s later.
- **Expected:** the list of databases is constant a few seconds after the crash.
- **Actual:** an idle cluster lists 2,000 databases after 20 s and 4,500 after 40 s: 125 per second. At that rate the limit of 100,000 would take
  13 minutes. An operator who cleans up after the failed call by listing and deleting misses the rest.
- **Cause:** `Lifecycle::run_reconciliation` (crates/kuroshio-catalog/src/lifecycle.rs) finishes `MAX_RECONCILED_COUNT` (250) names per node
  and interval. It also skips an interval if the pending count changed by over 250 (`is_bulk_call_active`), which the other nodes' own work causes.
- **Repeats:** 3 of 3. `--control` (no kill) lists 30,000 both times, exit 0. Repeating the call finished all names in 0.7 s (1 run).
- **Elsewhere (by reading):** an unrelated pending deletion or update is chosen at random among those names, and so waits as long.
- **Fix:** keep finishing while the previous group succeeded without a conflict, or state the rate in the manual.
