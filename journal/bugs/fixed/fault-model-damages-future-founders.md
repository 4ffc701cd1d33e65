# The simulator destroyed two of a new shard's three disks

- **Found by** seed 21343 at `a56f3969`, which failed `liveness`. It is a bug of the simulator.
- **Cause.** It flipped a bit in the logs of two new nodes that shared no shard. Neither had read the damage when a controller founded a
  shard on both. The shard became stable, and both then restarted and lost their disks. No node could have known of the damage, and the
  survivor correctly refused to continue alone. The fault model limited damage only in the shards that a node had opened.
- **Fix.** If a founder has latent damage and the damaged founders exceed the fault model, the simulator kills it before the first turn of
  that replica. Its start then detects the damage, and the founding must cope with the lost disks. No check changed, and no fault is omitted.
- **Test.** `fault_model_keeps_latent_damage_of_future_founders_to_a_minority`. The seed passes at `a56f3969` with this change.
