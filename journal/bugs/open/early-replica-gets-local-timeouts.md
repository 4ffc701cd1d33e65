# After a disk replacement, a region-survivable shard's commits take a third round trip until the next restart

Found by a model-run test. `tests/known-issues/early-replica-gets-local-timeouts.py` shows it. No fix has been tried.

**Kind:** other promise (latency).

**Promise:** B7, "A commit takes one or two round trips, also to a home 150 ms away". The known issue covers only commits with `ttl_ms`.

**Trigger:** the runbook's "A new disk", on the preferred leader of a region-survivable shard that was founded after `init`, such as a dedicated shard. The catalog has 60,000 databases, and its leader is in another region. Plain use.

**Expected and actual:** a remote commit without a TTL takes 305 ms, as before. Actually it takes 459 ms once the leadership has returned, while `status` is healthy.

**Repeats:** 5 of 5 on a region's second node; control 0 of 3. Never on its third node, which copies the catalog from a neighbor.

**Cause** (read): the leader's message opens the replica before the node has a copy of the catalog. `spec.json` lacks the shard, so `NodeCore::open_shard` (`shards.rs`) computes `Timing::for_round_trip` from the sender alone, which gives 0. The timing is never updated. As the leader, that replica takes every heartbeat reply for delayed (`Leader::is_reply_delayed`, 60 ms), so it has no time estimate and every bundle waits for a clock round. Its election timeout is 300 ms too.

**Fix:** derive `Timing` from the current members in `set_catalog_view` and after each membership change. That also covers a catalog that spreads after `add-region`, and a repair into a farther region.
