# A variable commit latency shrank a gateway's window to a small part of the capacity

- **Found by** a model-run simulation of `RequestWindow` with 60,000 waiting calls. With fsyncs of 8 to 200 ms, the worst of 12 seeds
  got 247 of 30,000 answers per second over 120 s. `08ba9a9b` has the same window.
- **Cause.** Each slow round shrinks the size. A delay enters the baseline only if it stays above the target, and each fast round
  restarted that timer, while the slow rounds renewed the limit.
- **Fix.** The limit ends if the answer rate of one second is below a quarter of its peak, without a refusal. The worst seed then got 24,811.
  After a real loss of that much capacity, the rising delay starts a new limit, at the cost of a second onset.
- **On real processes** the effect was smaller: with 60,000 callers and fsyncs of 8 to 108 ms on a saturated machine, two runs had
  22,700 and 12,500 commits/s without the fix, and two had 27,200 and 23,400 with it.
- **What remains.** A limit that starts at a low rate has a low peak, so the rule does not end it.
- **Test.** `variable_latency_does_not_collapse_the_answer_rate`.
