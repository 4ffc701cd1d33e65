# A saturation delays the failover of a region-survivable database

**Open.** Reproduced by a model-run test.

- **Cause.** Delays of the leader raise its followers' election timeout up to 16 times, and it halves only every 20 s. Within a region a
  [liveness probe](../../decisions/slow-nodes.md) ends that wait. A shard that spans regions uses none.
- **Possible fix.** Probes between regions, whose timeout must allow for lost packets and detours.
- **Test.** `saturation_at_most_doubles_the_failover_time_across_regions` in the replica's `saturation.rs` is expected to fail.
