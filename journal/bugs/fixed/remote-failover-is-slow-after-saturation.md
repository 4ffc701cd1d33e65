# A saturation delayed the failover of a region-survivable database

Reproduced by a model-run test.

- **Cause.** Delays of the leader raise its followers' election timeout up to 16 times, and it halves only every 20 s. Within a region a
  [liveness probe](../../decisions/slow-nodes.md) ends that wait. A shard that spans regions had no equivalent.
- **Fix.** The transport's report of a stall [now ends it](raised-timeout-delays-voter-removal.md).
- **Limit.** A leader whose node acknowledges packets while its shard is blocked is still replaced after the raised timeout, as within a region.
- **Test.** `saturation_at_most_doubles_the_failover_time_across_regions`. It moved to the simulator, because the replica's test cluster has one region and no transport.
