# At the start of a region's outage, a gateway refuses large requests to healthy databases

**Open.**

- **Found by** model-run tests of routing, with `memory_mib = 512` and 800 commits/s to a dead region. In the first 25 s, 7 of 24 local commits of
  200 KB were `overloaded`, and so were up to 4 of 16 large reads of another token. Small requests succeeded.
- **Cause.** For 10 s a gateway cannot tell an outage from a pause, in which it must refuse nothing. So
  [silent shards](../fixed/region-outage-fills-token-share.md) may take nearly the whole share of a token, and keep it until their requests time out: after
  10 s, or 30 s for writes of KV Connect.
- **Rejected.** A smaller share in the first 10 s would refuse the backlog of an ordinary failover.
- **Test.** `start_of_an_outage_leaves_a_quarter_of_the_memory_of_the_caller` in `crates/kuroshio-routing/tests/pending_requests.rs` is expected to fail.
