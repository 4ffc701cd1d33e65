# Recovered entries had no disk reservation until the replica's first turn

- **Found by** the simulator, in about one seed of 3,000: "the node has filled its disk". Seed 53002569 at `30380077` was traced.
- **Cause.** A replica reserved the space of its unapplied entries at the end of each turn, and the first turn waits for the node's clock, here for 300 ms. Meanwhile that space looked unreserved,
  and the simulated foreign file took it, as any writer of the node could. The later apply sealed a history segment into the last 4,096 bytes.
- **Fix.** A replica reserves when it is opened. With only that change, the seed passes.
- **Test.** `recovered_entries_have_their_disk_space_before_the_first_turn`.
