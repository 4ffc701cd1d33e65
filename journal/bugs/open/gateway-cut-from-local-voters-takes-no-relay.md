# A gateway that is cut off from the voters in its own region takes no relay

Found by a model-run test of the core, and shown by the simulator.

- **Trigger.** All members of a shard are in the gateway's region. The gateway reaches none of the others, but still reaches another region, or a neighbor without a replica.
- **Effect.** Its requests to that shard fail during the cut: 601 commits in the 30 s of each test. Availability only.
- **Cause.** `list_member_detours` seeks paths only to the members in other regions. Within a region, only a member that answers can relay.
- **A failed fix.** Once all other members had failed, the gateway relayed through a neighbor without a replica that had answered within 1 s. In a region of five nodes, commits had their usual latency from 3 s after the cut.
  That does not help a region of three nodes. Four scenarios, of `retries.rs` and `membership.rs`, also failed: they hold or drop the members' replies to get an unknown outcome, and the neighbor delivered it.
- **A second failed fix.** The gateway also used its ingress of the nearest region. In a region of three nodes, no commit timed out, but 17 were refused, and the new test failed.
  So did those four, and `failed_relay_delays_its_children_briefly_and_is_replaced`, with a delay of 455 ms instead of at most 140 ms. The causes of the refusals and of that delay were not traced.
- **A possible fix.** Both attempts cannot distinguish the cut from an outage of the shard, in which they relay every request in vain. A gateway could first ask the relay whether it reaches a leader, which needs a new message.
- **Tests.** `gateway_that_is_cut_from_the_members_in_its_region_*` in the simulator's `paths.rs` are expected to fail.
