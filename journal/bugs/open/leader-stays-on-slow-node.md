# A leader stays on a node that was slow from the start of its leadership, or while most nodes are slow

Known from [the design](../../decisions/slow-nodes.md#limits), and shown by the simulator with sends that are 60 ms late.

- **Effect.** Commits keep the node's delay. No call fails in the simulator.
- **Cause.** A node is slow only in comparison with its peers. A delay that exists 5 s into a leadership counts as the shard's own load, so the leader stays until a follower's probation of 10 to 60 s ends.
- **Not fixed.** Without those rules, a shard whose load slows each leader would circulate, and one transfer has cost up to 56,000 refusals. A comparison of absolute delays was not built.
- **Tests.** `leader_leaves_a_node_that_is_slow_from_the_start_of_its_leadership` and `leader_leaves_a_slow_node_while_most_nodes_are_slow` in the simulator's `slow_nodes.rs` are expected to fail.
