# A burst at the start of an outage gets the same token's large requests refused

- **Found by** a model-run test with the real gateway and router together. It is the remainder of [an earlier fix](../fixed/outage-start-refuses-large-requests.md).
- **Symptom.** With `memory_mib = 512`, 100 Deno KV writes of 64 KB to a stopped region, within 0.2 s, held 18.4 of the gateway's 26.8 MB. A local commit of 840 KB under the same token got `overloaded`. Commits of 64 KB passed.
- **Cause.** A shard counts as silent only after 500 ms. Earlier requests are admitted like any other, and keep their memory until their timeout.
- **Possible fix, not tried.** End the excess requests once their shards are silent. That would also fail them in a failover or a pause, which now only delays them.
- **Test.** `burst_at_the_start_of_an_outage_leaves_memory_for_large_commits` is expected to fail.
