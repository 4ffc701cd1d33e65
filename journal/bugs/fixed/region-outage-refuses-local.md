# During one region's outage, gateways of another refused their own healthy databases

- **Found by** model-run tests of recorded histories.
- **Cause.** The router shared its memory only by database, and thousands of databases each held a request for 10 s.
- **Fix.** The requests for a region's silent shards form one more holder under the same rule, and their excess is `unavailable`. That
  also covers a local shard without a quorum. System databases have a small share of their own.
- **Rejected.** A share for every region and shard, silent or not, would refuse the neighbors of a few overloaded databases.
- **Limits.** A burst that fills the router within 500 ms still excludes others until it times out.
  The gateway's budgets have [a rule of their own](region-outage-fills-token-share.md).
- **Tests.** `databases_of_a_silent_shard_together_leave_memory_for_others`, `full_router_admits_a_request_for_the_catalog`.
