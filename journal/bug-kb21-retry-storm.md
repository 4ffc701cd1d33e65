# Retries of refused requests cut a gateway's goodput to a few percent

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/kb21-retry-storm.py` shows it.

- **Class:** other promise. docs/overload.md warns of it (W15). The collapse is intermittent, and ends with the load.
- **Trigger:** 10,000 HTTP/1.1 callers with a timeout of 2 s retry after 0 to 400 ms. Their commits overload the leader, so the gateway refuses most. The gateway runs
  for 25 ms of each 100 ms, as under a CPU quota.
- **Expected:** about the capacity of 560 to 750 commits/s.
- **Actual:** 6 to 75 commits/s in the worst 8 s, and 142 to 175 over 40 s. Goodput returns 1 to 5 s after the callers fall to 200.
- **Cause (by reading):** refusals and admitted requests share one run queue without priority. `RequestWindow` (crates/kuroshio-scheduler/src/window.rs) also counts the
  gateway's own delay as queue delay, and so admits fewer requests. Their shares of the effect were not measured.
- **Repeats:** 4 of 4. The control (a backoff of 0 to 30 s) passes, 2 of 2, with 583 and 678 commits/s. With a quota of 10% the control failed too, so keep the default.
- Without a quota, one of two runs fell to 14 to 41 commits/s for 4 s, and recovered under load.
- With plain additions, goodput stayed above a third of the capacity in 9 runs at quotas of 3 to 10% and timeouts of 1 to 15 s. It did not fall with
  8,000 such callers in stock Deno or the TypeScript SDK (`--client`, one run each).
- **Fix (possible):** bound the requests that all connections may start per pass (journal/simulated-cpu.md), and leave the gateway's own queue out of the window's delay.
