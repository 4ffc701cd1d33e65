# A disk stall of 3 s makes the SDK refuse half of the calls of that time

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/kb38-refusals-after-pause.py` shows it.

- **Class:** other promise. The manual does not warn of it.
- **Trigger:** `kuroshio bench` at 20,000 purchases/s with default SDK settings and `memory_mib = 512`. The fsyncs of all three nodes stall for 3 s.
- **Expected:** no refusal; the cluster completes over 70,000/s while it drains a backlog.
- **Actual:** 29,915 to 30,204 calls end as `overloaded`. With `memory_mib = 4096`, a stall of 3 s refused none, and one of 10 s refused 24,156.
- **Cause (by reading):** the backlog fills a memory share, and `record_result` (crates/kuroshio-routing/src/router/scheduling.rs) gives each such refusal no credit.
  In `Throttle::record_reply` (crates/kuroshio-client/src/throttle.rs) refusals end intervals, and `finish_interval` counts one with `answer_count == 0` as
  growth. So 700 ms of refusals without any answer are an overload.
- **Repeats:** 3 of 3. The control passes. At this rate, none was refused after a leader's death, a restart of all nodes, a pause of all for 3 s, or a pause of two
  for 3 s and 7 s (one run each).
- **Fix (possible):** do not count an interval without answers as growth. Let a node refuse with `unavailable` while the log makes no progress, as
  `admit_request` (router/admission.rs) does for a shard without a leader. The TypeScript SDK was not run.
