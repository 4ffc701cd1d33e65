# One gateway's callers can time out while others saturate the database

Found by model-run seeds of `callers_with_a_fixed_concurrency_on_several_gateways_are_not_refused`. With 750 callers on three gateways, it failed in 3 of the
seeds 0 to 23 at `562d3b98`, and in 1 at `726ea995`. The suite runs seed 0, so an unrelated change can make it fail. No seed fails at every commit.

**Test.** `gateways_with_equal_callers_get_similar_shares` is expected to fail. It checks the shares instead of the rarer errors, and stops at the first seed in which
one gateway completes over 1.5 times the reads of another. At `5f0a32d9`, 7 of the seeds 0 to 7 did, with ratios of 1.7 to 3.2. With 1,200 callers, 5 of 8 seeds had errors.
The total is also unstable, for a cause that was not traced: about 11,000 to 30,000 reads in most of those runs, and over 160,000 in 7 of 8 if one gateway's callers start 2 s later.

**Cause**, from traces of two seeds at `562d3b98`.

1. The windows of the gateways share one queue, and each sees only its delay, so their shares drift apart.
2. One window then grows quickly: in one trace from 14 to over 200 requests in two seconds. The leader takes that for a growing backlog, and starts an overload.
3. That overload never ends. The leader refuses after a wait of 30 ms, and the windows aim at about the same delay. A refusal keeps a window from growing, but does not lower its aim.
4. So the shares freeze. A gateway with 1 to 4 of 45 requests in flight served 30 to 80 of its 250 callers per second, and one timed out after 10 s.
   In the other trace 30% of all transmissions were refused, and one request was refused 8 times, which is final.

**Tried.**

| Change | Result |
|---|---|
| After a collapse of the answer rate, restore the size of the peak rate instead of ending the limit | 1 of 24 seeds failed, and so did two tests of the window |
| Lower the aim by 5 ms during refusals, or also hold it for 1.1 s after them | Inconclusive with 24 seeds. A comparison needs hundreds, and the goodput under a real overload |
