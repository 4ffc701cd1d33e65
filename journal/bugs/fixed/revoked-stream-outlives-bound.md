# The streams of an unreachable shard were silent for 15 s, and outlived a revocation by 10 s

Found by model-run tests of the guards.

**Cause.** The keep-alive and the authentication ran only after the fetch from the shard had timed out.

**Fix.** `PageStream` does both every 5 s, for event streams, `WatchChanges` and KV Connect watches. A longer fetch continues as a task. Restarting it would never
finish a page on a slow link, and a suspended future could block a queue for memory while its client does not read.

**Test.** `stream_of_a_silent_shard_has_keep_alives_and_ends_after_the_revocation`.
