# Eventual reads failed with `timeout` after 85 ms when a database returned to a former shard

- **Found by** a model-run test of repeated moves without faults.
- **Cause.** A follower's applied state, up to 1 s old, was still that of the earlier departure. The follower answered `Moved` with that pointer, and the request followed the chain of former homes up to the hop limit.
- **Fix.** Only a leader forwards. A follower leaves the read to it.
- **Cost.** An eventual read with a stale route needs the leader of the former home until the gateway's copy of the catalog has the move. Followers of `3fea47d4` still forward.
- **Test.** `follower_does_not_forward_an_eventual_read_by_the_state_of_an_earlier_residence` in the simulator's `moves.rs`.
