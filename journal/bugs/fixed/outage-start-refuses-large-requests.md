# At the start of a region's outage, a gateway refuses large requests to healthy databases

- **Found by** model-run tests of routing, with `memory_mib = 512` and 800 commits/s to a dead region. In the first 25 s, 7 of 24 local commits of
  200 KB were `overloaded`, and so were up to 4 of 16 large reads of another token. Small requests succeeded.
- **Cause.** For 10 s a gateway cannot tell an outage from a pause, in which it must refuse nothing. So
  [silent shards](region-outage-fills-token-share.md) may take nearly the whole share of a token, and keep it until their requests time out: after
  10 s, or 30 s for writes of KV Connect.
- **Fix.** The gateway now reports to the router only the free bulk memory, less 1/16 of the budget. That leaves the token room for the largest
  bundle, and other tokens 30% of the budget.
- **Cost.** By calculation, a token's requests to silent shards stop at 45% of the budget instead of 63%. Further ones get `unavailable`, which the SDKs retry.
- **Limit.** A shard is silent only after 500 ms. A burst within that time [can still fill the share](../open/outage-burst-refuses-large-requests.md).
- **Wrong test.** The expected failure asked the router to leave a quarter of the share free. That is exactly the quarter that large requests may not use, so it was deleted.
- **Test.** `requests_to_silent_shards_leave_memory_for_large_requests`, and `requests_to_a_stopped_region_leave_memory_for_large_commits` on real processes.
