# Callers with a fixed concurrency are refused as `overloaded`

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/fixed-concurrency-refused.py` shows it.

- **Class:** other promise. KB-38 concerns failovers and the SDK's rule; this needs no fault and no SDK.
- **Trigger:** after light traffic, 256 HTTP callers each keep one commit in flight. Each commit has a `count_at_most` check over 9,000 keys.
- **Expected:** no 429.
- **Actual:** 954 to 962 of about 4,000 requests in 5 s get 429 "the gateway has no credit", although refused callers wait 1 s.
  The highest latency is 0.3 to 0.6 s, and there are 1 or 2 retransmissions.
- **Cause (by reading):** once the flow's window is limited, `Limit::earn_credits` in `crates/kuroshio-scheduler/src/window.rs` shrinks it over several
  round trips. That moves the same callers from the window to its queue. `OverloadDetector::record_delay` in `crates/kuroshio-scheduler/src/detector.rs`
  sees only the queue's length, and takes this for growth. `Stages::check_admission` in `crates/kuroshio-routing/src/router/scheduling.rs` then
  renews the overload with each refusal.
- **Repeats:** 3 of 3 with 256 callers on 4 cores; 1 of 3 with 128 callers on all cores. `--control` (no check): 0 of 421,625.
- **Elsewhere:** also seen with 64 callers of this check, 256 callers of strong counts of 10,000 small keys, 128 callers of eventual counts,
  and 12 callers of counts over 8 KB values. The leader's read queue refuses too ("the read waited more than 30 ms").
- **Fix:** give the detector the queued plus the in-flight requests of the stage, and do not count retransmitted copies at the leader.
