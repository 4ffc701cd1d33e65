# While two regions were dead, a gateway of 512 MiB refused every large read of a healthy database

- **Found by** model-run tests of routing, with 800 commits/s of the same token to the dead regions.
- **Cause.** [The share for silent shards](region-outage-fills-token-share.md) applied to each region, so two of them left less than the
  4.3 MB that a large read reserves.
- **Fix.** After 10 s of silence, the limit applies to the sum over all regions. A node's routers share that sum, because regions
  have different routers.
- **Limit.** [The start of an outage](outage-start-refuses-large-requests.md) was fixed later.
- **Test.** `regions_in_an_outage_together_hold_a_third_of_the_memory_of_their_caller`.
